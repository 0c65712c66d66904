# NW2: The repeat of a half-done delete took events of the next dataset of that name

- Status: fixed
- Kind: lost data
- Test: `TestAHalfDoneDeleteSparesTheNextDatasetOfItsName` and `TestADeleteIsWholeBesideAHalfDoneDrop` in internal/writer
- Cost: A delete from several shards reads the home shard once more, and up to three times if the name was ever dropped. A new section in shard records

## How it showed

A delete with a key reached its home shard, and was cut off. The dataset was dropped and filled anew. The repeat took the new events in every shard but the home.
A first try that woke did the same in shards that had left the dataset before its drop, and joined the new one.

## Cause

NU1's fix compares a delete's arrival with a drop's. A repeat has a fresh arrival, and a shard that has left never sees the drop's delete.

## Fix

A copy of a delete names the last drop that the home shard ordered before it, and is void in a shard whose settings show a later one. No clock is involved.
The drop takes all that the delete would have. So the node finishes the drop, and replies with the shards that have the delete.
