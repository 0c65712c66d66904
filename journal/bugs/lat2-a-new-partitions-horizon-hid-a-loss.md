# LAT2: After a long outage, a loss and more partitions, a resend did not save a lost document

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestAResendSavesWhatWasLostAfterAnOutageAndPartitionsThatCameAndWent` in internal/gateway/elastic

**The fix** is [marks in the blocks](../marks.md), for events that were saved at cluster version 4. No horizon is asked whether a block is lost. The blocks are.

## Before marks

## How it showed

A saved x, and B left it out. An outage outlasted the key window, and ended in a loss that took A. The dataset grew from 4 to 16 partitions. B's resend got 409 for 13 of 45 lost documents, which no lookup could save: the replay period had been ended, or they were equal.

## Cause

[OPR1](opr1-an-expired-receipt-passed-for-a-loss.md)'s fix, 4c412159, brought it. That goes by the horizon of the key's present owner. A shard that joins a dataset has had none of its stalls, so its horizon was past the block, and the receipt seemed to have ended.

## Fix

The shard that saves a block keeps its receipt when the key moves. So a block is also lost if that shard has no receipt, and its own horizon has not passed the block. Its horizon alone would double a document whenever it trails the new owner's.

## What is left

A horizon goes wherever keys go. If the new shards give theirs back, the block's shard takes their horizon too, and the document is looked up in a replay period, or gets 409. `TestAResendSavesWhatWasLostAfterAnOutageAndPartitionsThatCameAndWent` is expected to fail. By reading, a second rollback after the growth does the same. The build before 4c412159 asked for no horizon, so this is left of the regression.

A shard would have to remember how far it has itself forgotten, or be handed the giver's stalls. Both change a format, and were not tried.
