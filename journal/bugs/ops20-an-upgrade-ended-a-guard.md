# OPS20: An upgrade ended the guard against replayed deletes

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestARollbackOfVersionOneStillGuardsAgainstReplayedDeletes` and `TestARollbackOfVersionOneStillGuardsAgainstReplayedDrops` in internal/writer
- Cost: about ten bytes in a delete's record

## How it showed

ab18a17 restored a backup and was upgraded. A lost delete's replay then took 100 new events.

## Cause

That release begins no epoch, and later ones no longer set `Delete.UnlessResumed`, which its guard goes by.

## Fix

A delete under a key sets it again, unless it names an epoch. Beginning an epoch would have needed a new question, which can't be asked before `finalize`.

A drop has no such field. So in a cluster that has gone back and has no epoch, each shard first gets a delete that is too late to count, and whose verdict says whether that guard would have stopped it. A first batch that races the drop is not seen.
