# KEE4: A tenant's drop under a UUIDv7 from before a restore took later events

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestLostDropsAreRepeatedAfterSendersHaveResumed` in test/scenario, `TestAKnownReplayForgetsNoSourceThatHasResumed` in internal/writer
- Cost: a tenant's drop whose key may be from before the rollback needs all of the tenant's shards

**How it showed.** The replay, with the epoch, got 200 where a dataset's drop gets 409.

**Cause.** Only the epoch was checked, and not the key's time. A source's `DELETE` had the same gap.

**Fix.** Both pass the check of a dataset's drop: a tenant's for each dataset, and a source's if that has had a batch since the key was made.
