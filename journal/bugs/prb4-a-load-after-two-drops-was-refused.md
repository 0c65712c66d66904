# PRB4: After two drops, a new load of a once partitioned dataset was mostly refused

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestADatasetIsLoadedAgainAfterTwoDrops` in internal/api/elastic
- Cost: none
- Format: the question 231 (`AskDrops`), and a list of drops in 229, both of cluster version 3

## How it showed

40 documents with ids went into 8 partitions. After a drop, one event and another drop, a load of the 40 in other bytes got 409 for over 30. The fix of IDS5 left this.

## Cause

A claim's shard was asked only about the last drop. The first had emptied it, so it had left the read set, and the second never went there.

## Fix

The home lists all drops that it remembers, and the claim yields if its shard had any of them after the block. The home, which has every drop, also judges whether the request came before the last.
