# RCV5: Calls from after a rollback were refused as replays

- Status: fixed
- Kind: needless refusal
- Found by: a model's outside test
- Test: `TestACallFromAfterARestoreIsNoReplay` and `TestACallFromAfterALossIsNoReplay` in internal/writer
- Cost: none
- Format: section 185 in BeginEpoch and in a shard's state, and a time in the answer to `AskLater`, from cluster version 3

## How it showed

A delete or a replacement was refused if a batch or another replacement came between the making of its key and its arrival. The replacement's 409 went out as 503.

## Cause

`predatesEpoch` took the oldest live block's arrival for the start of the epoch, and each replacement moved that.

## Fix

An ingest node bounds that start by when it first saw the epoch, or after a restore by its own start, and its blocks pass the bound on. `shardlog delete` makes its key after the confirmation. A replacement's 409 stays one.

The first stamp of the epoch would not do: stamps may trail, and a true replay would then take later events. So after an accepted loss `BeginEpoch` carries the agreed time. A key from the second that follows it may still count as earlier, since its clock may be ahead.
