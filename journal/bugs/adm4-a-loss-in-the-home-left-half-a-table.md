# ADM4: A loss in the home alone left half a lookup table

- Status: fixed
- Kind: lost data, wrong answer
- Found by: a model's outside test
- Test: `TestAReplacementThatOnlyTheHomeHasLostIsFinished` in internal/writer
- Cost: about 120 bytes in the settings of a replaced dataset of several partitions
- Format: sections 183, in a replacement and in settings, and 184, in `Reconcile`, from cluster version 3

## How it showed

The home lost a replacement for which the other shards had given up their events. Queries answered with the home's part of the old version.

## Cause

The new block was an orphan, which nothing told from a refused upload.

## Fix

The settings that empty the other shards name the block and the call's key, and the round gives both back to the home. Going back to the old version would work only until its blocks are collected. A replacement from before `finalize` names no block, so `recover` can only name its dataset, as it does if the block is gone.
