# ONC6: a restore left an earlier release's blocks without protection

- Status: fixed
- Kind: deleted data returns
- Found by: a model's outside test of this round's fixes
- Test: `TestARestoreFlagsTheBlocksOfAnEarlierRelease` in internal/shard

**How it showed.** A backup of fe104f07 was restored. Events without ids were deleted, and their request brought them back at once.

**Cause.** Only `finalize` flagged the blocks of earlier releases as having marks: see [WRI2](wri2-a-backfill-undid-a-fresh-delete.md). A restore founds its cluster at version 5, so none followed.

**Fix.** The restore flags the blocks of each shard that had not heard of version 5. Flagging at a shard's first batch of version 5 would have missed a delete that comes before any batch.

**Cost.** As for WRI2.
