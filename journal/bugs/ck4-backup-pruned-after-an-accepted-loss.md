# CK4: The next backup after an accepted loss pruned the only copy of what was given up

- Status: fixed
- Kind: lost data
- Test: `TestABackupOfRecordsThatWereGivenUpIsNotPruned` in internal/backup
- Cost: after such a loss, backups fail until they are given a new place

**How it showed.** In the check from outside. A backup was taken, `recover --accept-loss` gave up events that it held, and the next scheduled run to that place succeeded and removed it.

**Cause.** A run knew that a log had gone back only by its position, and by [the control log's notes](nl4-copied-backup-place.md). After an accepted loss a shard's positions skip ahead, and the control log may have lost nothing.

**Fix.** Each shard keeps the positions that it gave up. A run refuses a place whose latest backup was taken at one of them, before it prunes anything. It does so even if a salvage has brought the events back, since it can't tell.
