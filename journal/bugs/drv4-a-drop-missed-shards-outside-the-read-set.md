# DRV4: After a drop, a new load was refused if its earlier shards had left the read set

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestADropCountsInShardsThatHadLeftTheReadSet` in internal/api/elastic
- Cost: 8 bytes for each claim
- Format: a claim has its position, and so has the question 229 (`AskRemovals`). Both are of cluster version 3

## How it showed

40 documents with ids went into 8 partitions. The dataset was narrowed to one, emptied by a delete, and dropped. A load of the 40 in other bytes got 409 for 36. d33a325 saved them.

## Cause

A claim yielded to a drop only if its block's shard had a copy of one: see [PRB4](prb4-a-load-after-two-drops-was-refused.md). A shard that a delete, a replacement or retention has emptied leaves the read set, and gets none.

## Fix

The home keeps each claim's position. In a shard without a copy, a claim yields if it came before the drop, and the shard has been emptied since its block. That also holds if the next dataset has spread there again, which the version of the shard's settings would not show.
