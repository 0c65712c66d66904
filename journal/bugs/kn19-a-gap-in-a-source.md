# KN19: A gap in a source can't be filled

- Status: open
- Kind: lost data
- Found by: the manual admitted it
- Test: `TestALossLeavesNoGapInASource` in internal/writer, which is expected to fail
- Cost: none

## How it showed

A loss takes a source's batches in one shard, and leaves later ones in another. `first` rises past the gap.

## Cause

A source has one next offset.

## Fix

None was tried. The source would have to keep the gap's bounds, and `send` and `kafka` to stop at its end.
