# KN19: A gap in a source could not be filled

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): after a loss that reaches back over 32 moves, senders are told only that offsets below `first` may be gone
- Kind: lost data
- Found by: the manual admitted it
- Test: `TestALossLeavesNoGapInASource`, `TestAGapIsKnownAfterALossOverManyChangesOfWidth`, `TestNoWrongGapFollowsLossesOverManyMoves`, `TestNoGapIsToldBelowOneWhoseBoundsWereUnknown`, `TestASecondLossKeepsWhatWasLeftBelowAnUnknownGap`, `TestAFilledGapDoesNotOutrankLaterOffsets`, `TestLossesAfterAnUnknownGapTakeNoSourceBelowItsEvents` and `TestGapsAreFilledThroughSeveralLosses` in internal/writer, `TestKafkaAndSendFillTheGapsOfALoss` in test/kafka. Expected to fail: `TestAGapIsKnownAfterALossOverMoreMovesThanAreListed` and `TestAGapIsKnownAfterALossOverMovesFromBeforeVersion3` in internal/writer
- Cost: a source that has had a gap keeps a few more numbers
- Format: sections 186 and 192 wherever sources are, from cluster version 3

## How it showed

A loss took a source's batches in one shard, and left later ones in another. `first` rose past the gap, `send` refused the file, and `kafka` needed `--accept-gap`, though both still had the events.

## Cause

A source had one next offset, and the round of reconciliation threw away what was left below the gap.

## Fix

The round gathers from all copies which offsets are left, each range with its shard and position. A batch counts if it goes on from the start of the lowest gap and ends within it. It is noted in the same way, so a second loss opens just what it takes. `GET` gives the gap, and `send` and `kafka` fill it before they go on.

Setting `next` back to the gap was weighed too. A sender that knows nothing of gaps would then be refused for ever at its end.

A source now lists 32 moves, and notes how far it has dropped earlier ones. Without that note, any list of over 8 had to pass for shortened.

A random test of that found three mistakes after a second loss that goes further back than the first. `first` and the gap could lie beyond `next`. `next` could fall below offsets that were left or had been filled, which a sender then saved twice. And a gap was worked out from copies that the first round had replaced.

A random test of four losses, some under cluster version 2, found two more ways for `next` to fall below saved offsets, in about 25 of 3,000 histories:

- A round that left a gap without bounds replaced the copy that knew how much of a segment was left. Now each shard's last surviving batch below such a gap is listed as a segment, which version 2 can store. Doing that only in the round that raised `first` left 6 failures, so every round does.
- A copy that ended in a filled gap took its route's number from a lost segment, and so beat a copy that went further. This needed no unknown gap. Copies of one source are now compared by their offsets.

## Limits

The bounds are unknown, and `first` only rises as before, after a loss under cluster version 2, or one that reaches back to dropped moves. Senders are told. Version 2 has no format for the bounds, and a source's state is bounded, so some number of moves always passes it.

What a round of an earlier release has replaced stays unknown.
