# REC3: A tail gave events that retention had deleted

- Status: fixed
- Kind: deleted data returns
- Found by: a model's outside test
- Test: `TestATailLeavesOutWhatHasExpired` in internal/export, `TestATailKnowsEveryKindOfRecord` in internal/shard
- Cost: a tail's call that meets an expiry asks the shard one more question. Before `finalize`, that fetches the shard's catalog
- Format: the question `AskExpiry` (198), from cluster version 3

## How it showed

A query showed a late event as expired, and a tail's next call printed it. It was also found as CON7.

## Cause

The tail read the log by a switch of its own, which knew only batches, deletes and replacements. It also missed a drop that a recovery finishes, and a tenant's purge.

## Fix

`shard.Arrivals` lists every kind of record, and refuses one that it does not know. An `Expire` does not say how far it reaches, so the tail asks, and then reads the log up to that answer. A whole catalog for each call would have been simpler, but far dearer.
