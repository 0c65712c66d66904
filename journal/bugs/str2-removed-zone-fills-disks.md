# STR2: Removing a lost zone filled the other disks

- Status: partly fixed: open for disks that were over four fifths full, and if three zones are left
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestRemovingHostsLeavesRoomForNewObjects` and `TestRemovingAZoneLeavesRoomOnDisksThatWereNearlyFull` in internal/blob/blobserver. Expected to fail: `TestRemovingOneOfFourZonesLeavesRoom` in internal/blob/blobserver
- Cost: a drain that changes the scheme waits while other nodes are over four fifths full. In two zones, so do a blob's third copy and its spare fragments beyond the first
- Format: the call `blob.room`, from cluster version 3. Before that a node goes by its own disk.

## How it showed

Disks that were 45% full filled, and every batch was refused.

## Cause

No scheme fitted two zones, so all became three copies, with no check for room.

## Fix

Lost fragments are rebuilt in their own scheme, and a change of form leaves a fifth of each node's room.

Repair itself was at first not held back, so disks that were over two thirds full still filled. Holding all repair back would leave blobs short on every disk that is over four fifths full, and refusing `--force` would block recoveries.
But a node can tell this repair from others after all: it is the one in two zones.

- **Fragments.** While the nodes that answer are in two zones, a missing fragment needs headroom, unless the blob would have no spare one without it. That covers the time between the removals of a zone's nodes too.
- **Copies.** In two zones, one of a group's three holders is the second in its zone. That one fetches only within its headroom, so each zone still gets a copy.

Repair goes on by itself once there is room, and `status` says why it waits. A blob that could not lose another host is repaired whatever that takes. So disks can still fill if they were over four fifths full of 4+2, which d33a325 used in zones.
Removing one of four zones, or a host, is not rationed: the disks that are left must hold three copies of everything.
