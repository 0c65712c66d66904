# NQ1: The note of a failed backup let a rolled-back cluster replace the next one

- Status: fixed
- Kind: lost data
- Test: `TestTheNoteOfAFailedRunStandsForNoLaterBackup` in internal/backup
- Cost: none

**How it showed.** By reading the fix of [NR14](nr14-rolled-back-cluster-replaces-its-backups.md), and then in the test. A run was killed, or found its place full, after its note and before its manifest. The next run succeeded.
The cluster was rolled back as a whole to between the two, and ran on. Its next backup was accepted, and pruned the only copy of what had been rolled back.

**Cause.** A run noted its backup's number, and the run after a failed one has the same number. So the first note passed for the second.

**Fix.** A run notes one more than the control log had when it took its last snapshot. No state from before its snapshots has that number.
