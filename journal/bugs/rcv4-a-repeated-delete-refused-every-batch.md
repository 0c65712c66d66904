# RCV4: After a repeat with `acknowledged`, a dataset refused every batch

- Status: fixed
- Kind: needless refusal
- Found by: a model's outside test
- Test: `TestARepeatInAShardThatLostNothingRefusesNoOtherBatch` in internal/writer
- Cost: none

## How it showed

After an accepted loss, 9 of 12 datasets answered 409 `epoch_required` to batches that no delete matched.

## Cause

A shard that has not gone back keeps only a receipt of such a delete. `AskConditions` took that for an erased condition, which matches every row.

## Fix

It passes over those receipts. That shard has the first delete, which guards its rows as before.
