# NL1: A backup in a copy of a place lets a rolled-back cluster replace the original's

- Status: open
- Kind: lost data
- Test: `TestABackupInACopyOfAPlaceStandsForNoneInTheOriginal` in internal/backup (expected to fail)
- Cost: none
- Known issue: If a place of backups was copied, and every node's folder is later put back to an earlier state, backups in the older copy make the newer one accept that cluster again. It then prunes what may be the only copy of what was rolled back. After such a rollback, back up to a new, empty place.

**How it showed.** By reading the fixes of [NR14](bug-nr14-rolled-back-cluster-replaces-its-backups.md) and [NQ1](bug-nq1-note-of-a-failed-run.md), and then in the test. The rollback itself is beyond the failure model.

**Cause.** A place's name is in its manifests, so a copy has the same one, and the control log keeps one count for both. The older copy rightly accepts the cluster, and each run there raises the count until it has reached the newer one's.

**What is left to try.** A name for each run, and not for each place, closes it, but the control state then grows with every backup, since nothing says which of them a copy still ends with.
A name that includes the path would miss disks that are mounted there in turn.
