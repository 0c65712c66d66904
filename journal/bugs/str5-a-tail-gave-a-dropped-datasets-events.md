# STR5: A tail gave a dropped dataset's events

- Status: fixed
- Kind: deleted data returns
- Found by: a model's outside test
- Test: `TestATailLeavesOutWhatHasExpired` in internal/export
- Cost: none

## How it showed

Events expired in shards that their dataset then left. After its drop, a tail still gave them.

## Cause

That of [REC3](rec3-a-tail-gave-expired-events.md). No delete reaches a shard that has left.

## Fix

Asking for the expiry is not enough, since the shard resets that when it hears of the drop. Such news now hides all earlier arrivals.
