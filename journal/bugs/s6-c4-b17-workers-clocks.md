# S6, C4, B17: Background work stopped, or orphans stayed, after a clock was wrong or stamps trailed

- Status: fixed
- Kind: hang
- Test: `TestWorkGoesOnAfterTheClockIsSetBack` and `TestAWorkerRestsWhileStampsTrailAndThenCatchesUp` in internal/retention, `TestBlobsAreNotNamedByAWallClockThatJumps` in internal/writer
- Cost: A shard with work ahead is looked at every 30 s

## How it showed

Retention and checkpoints stopped for as long as a worker's clock was set back, or as stamps had stood still when it started. A writer whose clock jumped named its blobs for next year.

## Cause

The log's time was estimated as the wall clock plus a skew that only an append renewed. With nothing due, no append came.

## Fix

Workers and blob names go by the agreed time, and without it by the last stamp plus the steady clock. While stamps trail, a chore rests for a round, since it would look due again at once.
