# KN19: A gap in a source could not be filled

- Status: partly fixed: open after a loss under cluster version 2, or across many changes of width
- Kind: lost data
- Found by: the manual admitted it
- Test: `TestALossLeavesNoGapInASource` and `TestGapsAreFilledThroughSeveralLosses` in internal/writer, `TestKafkaAndSendFillTheGapsOfALoss` in test/kafka. Expected to fail: `TestAGapIsKnownAfterALossOverManyChangesOfWidth` in internal/writer
- Cost: a source that has had a gap keeps a few more numbers
- Format: section 186 wherever sources are, from cluster version 3

## How it showed

A loss took a source's batches in one shard, and left later ones in another. `first` rose past the gap, `send` refused the file, and `kafka` needed `--accept-gap`, though both still had the events.

## Cause

A source had one next offset, and the round of reconciliation threw away what was left below the gap.

## Fix

The round gathers from all copies which offsets are left, each range with its shard and position. A batch counts if it goes on from the start of the lowest gap and ends within it. It is noted in the same way, so a second loss opens just what it takes. `GET` gives the gap, and `send` and `kafka` fill it before they go on.

Setting `next` back to the gap was weighed too. A sender that knows nothing of gaps would then be refused for ever at its end.

## Limits

The bounds are unknown, and `first` only rises as before, after a loss under cluster version 2. That is also so for a source that has moved over 8 times, if the loss reaches back to the oldest moves that it lists: earlier ones may have been dropped from the list.

In both cases senders are told, and nothing counts twice. Version 2 has no format for the bounds. The second needs a longer list and a mark of what it has dropped, which was not tried.
