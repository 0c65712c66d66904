# RCV1: Finishing a delete ignored `acknowledged`, and took later events

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestFinishingALostDeletesRepeatSparesLaterEvents` in internal/writer
- Cost: a further receipt in each shard for a delete with `acknowledged`, and up to two more reads of the home for the repeat of a delete in several shards
- Format: from cluster version 3, a delete with `Before` has a further receipt, and `AskLater`'s reply has `Before`

## How it showed

A node died while `shardlog delete --acknowledged` ran. The second run, with `--key`, took 26 of 100 later events. So did a repeat after the replay period.

## Cause

A repeat's copies got `Before` only if it named the epoch, and the home did not remember `Before`.

## Fix

The home remembers it, and every later try takes it from there, whatever that try asks for. After the period blocks no longer tell which events are later, so such a delete gets 409 unless every shard has it.
