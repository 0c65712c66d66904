# LST4: A replay took batches from before `finalize` if the backup was over a few seconds old

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestAReplayTakesNoBatchFromBeforeFinalizeWhoseStampTrailed` in internal/writer
- Cost: as in LST5

**How it showed.** As [KEE3](kee3-a-replay-took-batches-from-before-finalize.md), with 20 s between the backup and the delete. The repeat got 200, and took all 100 later events.

**Cause.** Cluster version 2 gives blocks no vintage, so they were dated by stamps. After a restore those trail by the backup's age.

**Fix.** That of [LST5](lst5-a-replay-took-batches-whose-stamps-trailed.md).
