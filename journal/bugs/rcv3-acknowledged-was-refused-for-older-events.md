# RCV3: `acknowledged` was refused for events that d33a325 saved

- Status: fixed
- Kind: needless refusal
- Found by: a model's outside test
- Test: `TestALostDeleteIsRepeatedOverMergedBlocksOfVersionTwo` in internal/writer
- Cost: none
- Format: section 185 in Resume, from cluster version 3

## How it showed

Once a compactor had merged such blocks after a restore, the repeat of a lost delete got 409, though no event was later.

## Cause

Those batches noted no time, so `AskLater` went by `Block.Added`, which was the compaction's.

## Fix

A restore, or the end of an accepted loss, notes the newest block's time for a dataset that has none, before any compaction can move it.

A lookup table that was salvaged is left out, since the lack of that time tells the writer that its replacement's key may be missing.
