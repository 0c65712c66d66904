# LAT1: After an accepted loss, a document got 201 in every resend, and was absent

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestTheClaimOfAFailedTryDoesNotOutlastTheNoteThatItWasStopped` in internal/gateway/elastic

**The fix** is [marks in the blocks](../marks.md), for events that were saved at cluster version 4. Neither a claim nor a receipt answers for an event with an id any more, and the notes that told tries apart are gone.

## Before marks

## How it showed

A had a repeat, x and y. Its ingest node crashed between its claim and its Data record. B saved x, and A's retry left x out. A loss took B's block and the home's tail, but not A's receipt. 6 of 142 lost documents were never saved.

## Cause

The home fell back to the claim of the failed try. That had `KeyWasNew`, so the retry's receipt was taken to stand for all of its events. The flag shows only that no earlier try was saved.

## Fix

Whoever finds such a claim without a receipt notes that its try was stopped, before taking its events. The note is a key in the shard of the try's own, so no loss keeps a retry's receipt without it. If the key has left something out too, the claim proves nothing, and its events are looked up.

To doubt every claim of a batch that has left something out would give 409 in plain use.

## What is left

The retry renews the note only if it meets the failed try's claim. If others have taken all of its events, the note ends before the retry's receipt, and a home that has lost some service keeps the claim for longer. A resend in between gets 201. `TestTheClaimOfAFailedTryDoesNotOutlastTheNoteThatItWasStopped` is expected to fail.

A receipt that named its block would settle it, at a change of format. To doubt a claim that is older than its shard's horizon might too. Neither was tried.
