# COR1: `status` was green with every block lost

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestSurveyFindsAllLostOnceEveryDiskIsEmptied` in internal/blob/blobserver
- Cost: a block whose only parts are in unreadable files counts as missing until they can be read

## How it showed

All blob nodes restarted on emptied disks. Queries were refused for good, but `missing_blocks` stayed 0 and `status` succeeded. The fix of REC5 brought this, so no release has it.

## Cause

A block was lost only if every node was in sync. A node that starts empty is so only once a peer that did not has refilled it. An unreadable file or a recent hand-off on any node hid losses in the same way.

## Fix

A block is lost if every node answers, by the same list of members, and together they have too little of it. Being in sync adds nothing then, since nodes only catch up from each other. A survey can miss a part that moves, so a loss takes two, and the parts that either saw count.

Letting empty nodes declare each other in sync was not chosen. Reads would say "not found" of disks that had only failed to mount.
