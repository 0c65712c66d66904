# NR13: A backup that was paused could put its manifest over a later run's

- Status: fixed
- Kind: lost data
- Test: `TestARunThatWasPausedReplacesNoLaterBackup` in internal/backup
- Cost: one more small read in each run

**How it showed.** By reading the fix of NR9, and then in the test. A run was paused between its last look at its lease and the write of its manifest. Another took over, finished under the same number, and pruned the first one's states.
The first then replaced that manifest with its own, so that the only backup could not be restored.

**Cause.** In a folder, a manifest was put in place by a rename, which replaces. A bucket already refused that.

**Fix.** A manifest gets its name by a hard link, which fails if the name is taken. A run also looks at its lease once more afterwards, before it reports success.
On a file system without hard links the run looks for the name and then renames. That is unsafe only if it is paused between those two calls, and resumes between the other run's manifest and its pruning.
