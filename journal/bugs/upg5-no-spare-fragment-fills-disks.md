# UPG5: Removing a zone filled the disks with copies of blobs that had no spare fragment

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestObjectsWithNoSpareFragmentLeaveRoomForNewOnes` in internal/blob/blobserver
- Cost: where copies of everything do not fit, more blobs stay without a spare fragment until disk or hosts are added

## How it showed

Seven hosts with 4+2 lost a zone of three, which was removed. Disks that were 45% full filled, and batches were refused.

## Cause

A blob that could lose nothing more was exempt from the check for room. After a zone's loss that is nearly every blob, so the disks filled and many were still left short.

## Fix

The exemption is gone: every change from a coded form leaves a fifth of the room.
