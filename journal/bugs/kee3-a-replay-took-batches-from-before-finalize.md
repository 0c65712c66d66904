# KEE3: After an upgrade in a replay period, a repeat took the batches from before `finalize`

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestAReplayTakesNoBatchFromBeforeFinalize` in internal/writer
- Cost: in such a period `acknowledged` can't spare those batches, so the delete needs a narrower condition

**How it showed.** d33a325 restored a backup and took 100 events. After `finalize`, a lost delete's repeat got 200, and took them all.

**Cause.** Cluster version 2 gives no vintage, so they counted as the backup's.

**Fix.** KEE1's rule. A shard proves no order if it has no bound on its batches without a vintage, and a batch of version 2 removes the bound that a restore has noted.
