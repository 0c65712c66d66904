# BAK2: Replacements that were replayed in order left the older table

- Status: fixed
- Kind: lost data, deleted data returns
- Found by: a model's outside test
- Test: `TestLostReplacementsThatAreReplayedInOrderLeaveTheLast`, `TestALostReplacementsReplayDoesNotUndoTheDropThatFollowedIt` and `TestALostDeletesReplaySparesTheReplacementThatFollowedIt` in internal/writer
- Cost: each of a dataset's shards but the home keeps about 70 bytes for each of its latest 256 replacements
- Format: section 195 in snapshots, `AskStrayReceipts` and `Reconcile`, from cluster version 3

## How it showed

The home lost two replacements, and the recovery finished the second. The first one's replay struck, and the second's was called a duplicate. ADM4's fix brought this, so no release has it.

## Cause

The round gave the home only the last key. A finished drop was undone in the same way. The replay of an earlier delete took the finished table's rows even with `acknowledged`, since the home dated the block by the last batch that it had kept.

## Fix

The other shards remember the replacements that empty them, and the round gives the home the keys of all that are superseded. Their replays are void, so batches that followed them stay too. The finished block gets its true date, so that delete is refused.

Each entry names the one before it. If that chain does not reach the home's state, some key is unknown: there were over 256, or the dataset had one partition then. Those after the gap then stay unknown too, so replays in order still end with the last.

Forgetting the last key whenever another replacement strikes needs no list. But the earlier replay would still take later batches, whose own replays are duplicates.
