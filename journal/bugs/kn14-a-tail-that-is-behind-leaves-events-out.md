# KN14: A tail that was 20 s behind left events out

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): a tail that is over 5 minutes behind leaves events out, and counts them. **Since then,** this counts as [an open bug](../open-bugs.md#limits-that-became-bugs-again)
- Kind: lost data
- Found by: the manual admitted it
- Test: `TestUpkeepWaitsForATailThatHasPaused` in internal/export, `TestATailsPinLastsMinutesUnlessErasureOrAFullStoreWaits` in internal/retention. `TestATailGoesOnFromAnyDistance` in internal/export is expected to fail
- Cost: a shard that is tailed gets a record a minute from each query node that serves a tail, and keeps up to 6 more minutes of its log and its garbage

## How it showed

A terminal that was paused, or an outage of the query nodes, cost a tail all but the last 20 to 30 s.

## Cause

A tail reads each batch's first block by the log. Nothing kept either once the block was merged.

## Fix

A node that serves a tail pins the shard's end once a minute, and retention evicts such pins after 6 minutes. They belong to no reader, so a tail still goes on at any node, and none can hold a shard for longer. They go sooner for a full store, a short `erase_within`, or deletes that are many or near their quota, since those promises come first. Any other delete in the shard waits those minutes, where it used to cost every tenant's tail its events.

## What is left

Any pin must end, or a forgotten cursor would fill the disks and stop erasure. Going on from merged blocks would need each row to keep its position. That is a new column in every block, paid for by all datasets, and was not built.

A batch whose block has lost every copy is counted as missed too. Waiting for it would only put the tail behind.
