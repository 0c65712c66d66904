# RES9 and OPE7: a lost tombstone failed every backup

- Status: fixed for backups
- Kind: outage
- Found by: a model's outside tests, of fe104f07 and of this round's build
- Test: `TestABackupRecordsALostTombstoneAsLost` in internal/backup

**How it showed.** After an accepted loss, the surviving log named a tombstone that had been collected since (RES9). A lost blob disk did the same (OPE7). No event was missing and `status` succeeded, but each backup failed for up to a key window.

**Cause.** A backup took a missing tombstone for a missing block.

**Fix.** A backup surveys each shard's tombstones. Its state says of a lost one that its marks could not be kept, as retention does when it can't strip one.

**What is left.** Lookups at that tombstone's times get 503 until its key window ends, in the cluster and after a restore. `status` does not name it.

**Cost.** A backup takes one survey for each shard that has tombstones.
