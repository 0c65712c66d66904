# NL4: A backup in a copy of a place let a rolled-back cluster replace the original's

- Status: fixed
- Kind: lost data
- Test: `TestABackupInACopyOfAPlaceStandsForNoneInTheOriginal`, `TestAPlaceAndItsCopyAreUsedInTurnUntilOneIsForgotten` and `TestABackupWithoutItsOwnNoteIsGuarded` in internal/backup, `TestStoredNotesOfRuns` in internal/control
- Cost: 29 bytes of control state for each run, up to 30 KB for a place; a copy of a place is refused once 1,024 runs have been made in its other copies since its own last one; the field `noted_run` in manifests, which earlier builds refuse

**How it showed.** By reading the fixes of [NR14](nr14-rolled-back-cluster-replaces-its-backups.md) and [NQ1](nq1-note-of-a-failed-run.md), and then in the test. The rollback itself is beyond the failure model.

**Cause.** A place's name is in its manifests, so a copy has the same one, and the control log kept one count for both. The older copy rightly accepted the cluster, and each run there raised the count until it had reached the newer one's.

**Fix.** The control log also notes each run's random name, and a run refuses a cluster that lacks the name in the place's latest manifest. No run elsewhere can supply that.
Nothing says which run a copy still ends with, so the last 1,024 are kept for each place. A name that has left the list is refused like one that was never in it, before anything is pruned.
A run renews the name that it follows, so failed runs don't push that out.

As in NR14, a backup whose note the control log did not take, or one by an earlier build, is guarded until the next run only by positions and by the notes that it does have.
