# OPR1: A resent `_bulk` saved a document again that it had left out

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestTheClaimOfALateResendIsNotTakenForALostBlock` in internal/gateway/elastic

**The fix** is [marks in the blocks](../marks.md), for events that were saved at cluster version 4. A claim without a receipt no longer means a lost block. Only a lookup that finds no row has an event saved again.

## Before marks

## How it showed

A saved x. B had x and y, and left x out. B was resent within its own window, just as A's ended, and x counted twice: in 4 of 24 datasets of four partitions, and always after `backup --rewind`.

## Cause

[IDS3](ids3-a-receipt-lacks-its-left-out-documents.md)'s fix took a claim without a receipt for a lost block, since a claim was thought to end first. It need not:

- The claim ends by the home's service, and the receipt by its own shard's.
- After a rewind, a claim that was dated ahead kept all those behind it.
- Once an id is forgotten, a resend claims it anew under its old receipt, as in [SHP10](shp10-a-repeats-claim-is-no-lost-block.md). This one was found by reading.

## Fix

Such a claim shows a loss only if its block was named at or after the horizon of its key's shard, so that the receipt can't have ended. Nor does one that met no other claim, and is newer than the resend's own receipt. Any other counts as forgotten: the document is looked up in a replay period, and otherwise gets 409.

A rewind also takes the claims' times back.

To ask for a replay period was rejected: after `--end-replays` a lost document would get 409, and the race would remain within the period.

## What is left

A is resent once its claim is forgotten but its receipt is not, which is after its window or for lack of room. It claims x anew, and B then leaves x to that claim, which looks too young for its receipt to have ended. `TestTheClaimOfALateResendIsNotTakenForALostBlock` is expected to fail. The claim would have to be withdrawn when its block turns out a repeat, which needs a new record. To ask that the block's shard has ever gone back would spare clusters without a rollback, and was not tried.

From reading only: if a backup with wrong clocks comes between the end of a receipt and that of its claim, the rewind lowers the horizon, and the claim shows a loss for one window.
