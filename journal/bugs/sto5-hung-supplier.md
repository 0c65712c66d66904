# STO5: A node whose writes hung held up repair

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestOneSickPeerHoldsUpNoRepair` in internal/blob/blobserver
- Cost: a repair may be done twice

## How it showed

A fifth of a replaced disk's fragments never came back.

## Cause

Each fragment had one supplier, and nobody took over from one that answered calls.

## Fix

Each node notes the repairs that it leaves to each peer, and passes over one that has done none for three pauses between rounds ([COR5](cor5-deletes-are-not-progress.md)). Having only the receiver rebuild would put all the work on one node.
