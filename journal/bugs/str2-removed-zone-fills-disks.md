# STR2: Removing a lost zone filled the other disks

- Status: partly fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestRemovingHostsLeavesRoomForNewObjects` in internal/blob/blobserver
- Cost: a drain that changes the scheme waits while other nodes are over four fifths full
- Format: the call `blob.room`, from cluster version 3. Before that a node goes by its own disk.

## How it showed

Disks that were 45% full filled, and every batch was refused.

## Cause

No scheme fitted two zones, so all became three copies, with no check for room.

## Fix

Lost fragments are rebuilt in their own scheme, and a change of form leaves a fifth of each node's room. Repair itself is not held back, so disks that were over two thirds full can still fill. The removal does not check for that.

Two ways to close that were weighed, and not built. A node can't tell this repair from any other, so holding it back would leave blobs short on every disk that is over four fifths full.
Refusing `--force` would block recoveries that wait for silent nodes, unless the call gained a further option. A check at the removal needs each node's room in its status.
