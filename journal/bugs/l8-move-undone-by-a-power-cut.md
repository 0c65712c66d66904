# L8: A voter was removed before the sequencer had synced the move

- Status: fixed
- Kind: lost data
- Test: `TestAMoveThatTheSequencerHasNotSyncedIsNotUndone` and `TestSeedsWithChangingMembers` in internal/log/sim
- Cost: a removal waits for the sequencer's own fsync

## How it showed

A log moved while its sequencer's disk hung. After a power cut, with one voter rolled back, the former voter wiped and the new one paused, the old voters served the old log, and an acknowledged batch was gone.

## Cause

A voter may leave only once more than a majority of those that stay know of the move. The sequencer counted itself whatever it had synced, so the one spare witness could be the only node that knew.

## Fix

The sequencer counts only if its own disk has the change. The simulator has new worlds (`members_test.go`) that count lost disks for each log, and cut the power during moves. With the fix undone about one seed in 350 fails, and that is a planted bug.
