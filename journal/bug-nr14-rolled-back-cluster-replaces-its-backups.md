# NR14: A cluster that was rolled back as a whole replaces its backups once it has run on past them

- Status: open
- Kind: lost data
- Test: `TestARolledBackClusterNeverReplacesItsBackups` in internal/backup, expected to fail
- Cost: none
- Known issue: If every node's folder is put back to an earlier state, `backup` refuses the old place only until the logs' positions have passed the latest backup's. It then prunes that backup, which may be the only copy of what was rolled back. After such a rollback, back up to a new place.

**How it showed.** By reading the fix of NR1, and then in the test. The rollback itself is beyond the failure model.

**Cause.** A run tells one history from another only by its positions.

**What is left to try.** No fix has been tried. Each run could record its name in the control log before it writes its manifest, and the next could refuse a cluster that lacks the latest backup's name.
That needs a new record, and a rule for a backup of a cluster whose logs are full and take no records, which must not be refused.
