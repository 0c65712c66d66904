# LAT3: A receipt outlasted its note of what was left out, and a resend got 201 for a lost document

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestTheNoteOfWhatWasLeftOutLastsAsLongAsARetrysReceipt` in internal/api/elastic
- Cost: each retry that leaves events out takes one more key
- Format: an `AbortKey` with `shard.NoteSelection` replaces its key's earlier receipt, in cluster version 3

## How it showed

A try noted that it left something out, and failed. Minutes later its retry left x to another request, whose block a loss took. A resend late in the retry's window got 201, and x was absent: 4 of 46 lost documents.

## Cause

The note's window began with the first try, and the receipt's with the one that succeeded. Without [the note](ids3-a-receipt-lacks-its-left-out-documents.md), the receipt stood for all of the request's events.

## Fix

Each try that leaves events out starts the note's window anew.

To doubt any event whose claim has no receipt would miss those whose claim was lost too.
