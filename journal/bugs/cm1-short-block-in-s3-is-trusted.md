# CM1: A backup to S3 relied on a block that had been cut short

- Status: fixed
- Kind: lost data
- Test: `TestABlockThatWasCutShortInABucketIsCopiedAgain` in internal/backup
- Cost: none
- Upgrade: The next backup to S3 copies again any block there that is too short

**How it showed.** A block in a place in S3 was cut short. The next run exited 0 and pruned the earlier backup, and neither it nor any later one could be restored. In a folder the block was copied again, as the documents say.

**Cause.** A bucket was trusted to have each object whole or not at all.

**Fix.** The run compares each block's length with the one in the listing, which it reads anyway. One that is too short is overwritten (see [CM2](cm2-late-removal-takes-its-replacement.md)).
