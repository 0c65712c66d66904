# STO6: Replacing full disks in turn destroyed coded blobs

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestDisksCanBeReplacedInTurnWhileAnotherFormIsOutOfReach` in internal/blob/blobserver
- Cost: a starting node surveys every stripe that is irregular
- Upgrade: if disks were replaced while others were full, check `missing_blocks`. Replace none until every blob node is upgraded.

## How it showed

Nine full hosts got a tenth, and then new disks, each after `/readyz`. 65 of 141 batches were gone.

## Cause

The only goal was 6+3, which full nodes could not take. A lost 4+2 fragment was replaced by a useless 6+3 one, and the node was ready. Failing disks, moved seats and a drain back to copies did the same.

## Fix

`stripe.Stock` says what an object can lose. Its present form is made whole first, on stand-ins if need be. A starting node answers for every short object that it has no part of. A first version forgot between rounds whose writes fail, and never used a stand-in for those: a round now takes another turn.
