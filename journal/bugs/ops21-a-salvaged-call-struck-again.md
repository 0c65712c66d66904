# OPS21: A salvaged replacement struck again

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestASalvagedCallDoesNotStrikeAgain` and `TestAReplacementThatIsSalvagedWithoutItsKeyTakesNoLaterBatch` in internal/writer
- Cost: a checkpoint has up to 70 KB more
- Format: section 182 in `AskRecentKeys` and in a checkpoint's trailer, from cluster version 3

## How it showed

A replacement and a later batch both came back from a checkpoint. The replacement's repeat took the batch, whose own repeat was called a duplicate. A delete did the same.

## Cause

The trailer had only batches' keys.

## Fix

It has the latest 1,024 of calls too. If it lacks one, the dataset counts as lacking keys. A salvaged delete's repeat hides nothing in the home, but gets a new origin: under its lost one, a shard that lacks the delete would refuse it. The calls' audit entries are still lost.

A checkpoint from before `finalize` can't have those keys, since d33a325 must read it. Nothing then tells the salvaged replacement's repeat from that of a later one, which was lost. So during the replay period the writer refuses both, if the table has later batches and has not been replaced since. The same goes for a checkpoint that had no room for the key. A new UUIDv7, or no key, gets through. The repeat of a delete from such a checkpoint is as that of any lost delete: see KN18.
