# M5, L11, L7: Log nodes acted on an old or assumed list of members

- Status: fixed
- Kind: lost data
- Test: `TestAnOldListMovesNoLogToARemovedNode`, `TestLogsDoNotMoveBackToRemovedFounders`, `TestAJoinedNodeOnAnEmptyDiskIsNotReadyWithoutTheList` and `TestSeedsWithChangingMembers` in internal/log/sim
- Cost: a log node that starts while the control log is out serves its logs, but is not ready and moves none; two more fields in each frame

## How it showed

M5: a sequencer that had missed two removals moved logs onto the removed nodes. L11: one that could not read the control log moved them back to the founders. L7: a joined node on an empty folder said that it was ready.

## Cause

A sequencer went by its own list however old, or after two minutes by the founders, and any node took any replica.

## Fix

A node becomes a voter only on its own word, which it gives if it has read the list since it started and is active in it. A sequencer changes no voters until it has read the list, nor while a live peer has a later version. A node is not ready before that read. The simulator checks that a node which said "drained" is no voter again, and with these rules undone about one seed in 90 fails.

Only live peers' versions count. If the highest ever heard counted, an accepted loss of the control log, which can take the version back, would stop all moves for good.
