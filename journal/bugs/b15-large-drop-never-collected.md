# B15: On a slow blob store a large drop was never collected, and blocked all later collection in its shard

- Status: fixed
- Kind: hang
- Test: `TestALargeDropIsCollectedFromASlowStore` in internal/retention
- Cost: blobs are deleted 1,000 at a time instead of 4,096

## How it showed

A partition of 120,000 blocks was dropped from a store that deletes 3,500 keys a second. After 20 minutes and 3.8 million deletes, 15,602 blobs were left.

## Cause

The log records progress by position, and a drop removes all of its blocks at one. The chore ended after 30 s, and began again from the first name.

## Fix

The worker remembers the last blob that it deleted in each shard, and the next chore goes on from there. A worker that restarts repeats that one position, which costs only time.
