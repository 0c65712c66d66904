# RCV5: Calls from after a rollback were refused as replays

- Status: partly fixed: fixed after a restore. After an accepted loss one case remains
- Kind: needless refusal
- Found by: a model's outside test
- Test: `TestACallFromAfterARestoreIsNoReplay` in internal/writer. `TestACallFromAfterALossIsNoReplay` there is expected to fail
- Cost: none

## How it showed

A delete or a replacement was refused if a batch or another replacement came between the making of its key and its arrival. The replacement's 409 went out as 503.

## Cause

`predatesEpoch` took the oldest live block's arrival for the start of the epoch, and each replacement moved that.

## Fix

An ingest node bounds that start by when it first saw the epoch, or after a restore by its own start, and its blocks pass the bound on. `shardlog delete` makes its key after the confirmation. A replacement's 409 stays one.

The first stamp of the epoch would not do: stamps may trail, and a true replay would then take later events.

## What is left

After an accepted loss, a call still gets 409 if its UUIDv7 was made before the ingest nodes saw the epoch, and it would take a batch that overtook it. A new key gets past that. A fix is possible: `BeginEpoch` could carry the agreed time. It was not tried.
