# STO3: A zone that was lost while logs moved within it stopped them

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestALogOutlivesItsZoneAtAnyMomentOfAMoveWithinIt` in internal/log/sim
- Cost: one more change of voters if a third voter is replaced in the middle of a move
- Upgrade: Logs outlive the loss of a zone in the middle of a move once you have run `shardlog upgrade finalize`.
- Format: from cluster version 3, a log's voters mark the two of a replacement by clearing the lowest bit of their ids, and surveys have `staying`.

## How it showed

A log node was drained, or replaced after a crash, and its zone lost power meanwhile. Up to 138 of 2,048 logs waited until a loss was accepted.

## Cause

The newcomer became a voter before the old one left, so the zone had two of four.

## Fix

That step is now a joint configuration (`core/joint.go`). Since only one voter differs, a majority of both the old and the new voters comes to a majority of all, or of those that stay. Commits, reads, elections, clocks, recovery at a start and `recover` all go by that rule. Differing verdicts still take a plain majority.

From a joint configuration only one of the two may leave. Any other change first ends it, or {B, C} and {A, D} could both decide. If the newcomer is gone, the move is undone, and the log can then take a voter from another zone. Until that, two minutes by default, there are no pledges, so a restart of one of the survivors waits for an operator.

Removing the old voter first was rejected: the loss of either other zone would then stop the log.

Two planted bugs were reworded to match the code, with the same meaning.
