# ADM6: The replay of a source's `DELETE` counted events twice

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAReplayDoesNotForgetASource` in internal/writer
- Cost: one more question for each such call

## How it showed

After a restore, the replay forgot a source that had gone on. Its sender began again at 0.

## Cause

That of [ADM2](adm2-a-replayed-tenant-drop.md).

## Fix

The writer asks the source's shard for its guard before it removes any copy.
