# STO7: A tenth node freed no room on nine full ones

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAnAddedHostFreesRoomOnFullOnes` in internal/blob/blobserver
- Cost: blobs keep the weaker scheme while nodes are over four fifths full

## How it showed

The new node stayed nearly empty, and most batches were refused.

## Cause

Nothing could move until 6+3 was written on nine nodes.

## Fix

Fragments move within their present scheme. A first version waited for all of a stripe's seats, and left some nodes no room, since a join reseats full nodes too. Each fragment now moves once its own seat is free.
