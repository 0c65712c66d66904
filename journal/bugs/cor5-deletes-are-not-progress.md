# COR5: Deletes passed for a stalled supplier's progress

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestDeletesDoNotPassForAStalledPeersProgress` in internal/blob/blobserver
- Cost: a node remembers some megabytes of names during a large repair, and a repair may be done twice

## How it showed

With one link cut and ten blobs deleted a second, hundreds of a replaced disk's fragments were still missing after 150 s.

## Cause

The fix of [STO5](sto5-hung-supplier.md) took any fall in the count of a peer's repairs for progress. A delete lowers it too.

## Fix

A node remembers which objects a peer has owed for longest. Progress is that one of those needs that peer's repair no more, and still has a part on this node.
