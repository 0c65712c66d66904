# IDS5: A dropped dataset that was loaded again with the same ids got 201, and stayed empty

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestAnEqualDocumentOfTheSameTimeDoesNotStandForAnErasedOne`, `TestAfterAnErasureADocumentWithNeitherIDNorTimeIsFound`, `TestALookupThatCannotEndInTimeGets503` in internal/gateway/elastic
- Cost: a shipper's repeat takes a few more reads of the log. It is parsed again if it has ids, or a delete has followed it. After an erasure it reads the blocks that have its times
- Upgrade: After `upgrade finalize`, a shipper's repeat of events that were deleted, replaced or dropped within the key window gets 409 for those items, 400 from Loki or a partial success from OTLP, where it got a success and saved nothing. Send a new `Idempotency-Key` to have them saved.
- Format: the questions 229 and 232, a flag and an arrival in a claim, and the rows left out in the reply to `ingest.forward-identified.1`, all of cluster version 3

**The fix** is [marks in the blocks](../marks.md), for events that were saved at cluster version 4. An equal row with another mark never stands for an erased one, an event with neither an id nor a time is found by its request's mark, and a lookup that can't finish gives 503.

## Before marks

## Cause

A receipt was taken to show that its events are there. It shows only that they once were. In d33a325 too, a request with the same bytes got a success.

## Fix

The receipt's shard is asked what has been removed since. A claim whose block a drop has taken yields to a new request, unless that arrived before the drop.

Whatever a try has not saved itself passes `ingest.Node.Confirm` before its sender is answered. That applies the later deletes to the events themselves, so a retry beside an unrelated delete still succeeds.

## Why the same bytes get an error

In one history a request is saved, its reply is lost, the dataset is dropped, and the shipper retries. In the other the reply comes, and the same script is run after the drop. The cluster sees the same. The first must not bring the events back, so neither saves them, and both are told.

A delete or a replacement leaves the dataset the same one, so its events are refused in other bytes too.

## After an erasure

An erased condition can't be applied, so at first every earlier repeat got 409: 1 to 2% of them in a model's outside test, and 87% with `--hurry`. `TestEventsWithIDsCountOnceHoweverTheyAreBatched` caught that, and was wrongly loosened. It is as in add03980 again.

Now the events are looked for in their holder's shard (internal/writer/lookup.go), by time and values. An event without a time has its first try's arrival, so the claim keeps that. The same lookup settles such an event under a pending delete by time. A lookup is bounded, and what it has not found gets 409.

Having the compactor note what it took was rejected: blocks have no ids, a delete can take any number of rows, and hashes of erased values would outlive them.

## What remains

Blocks don't have a document's `_id`. Take two documents with one time and the same values, and an erased delete that came between their requests. In one history the delete took the first. In the other it took neither, and the second was never sent. The blocks and the first one's claim are the same, so its repeat succeeds in both, unless the second comes with it. `TestAnEqualDocumentOfTheSameTimeDoesNotStandForAnErasedOne` is expected to fail. Before the lookup, both got 409.

An event with neither an id nor a time has no claim to keep its arrival, and still gets 409. `TestAfterAnErasureADocumentWithNeitherIDNorTimeIsFound` is expected to fail.

## The checker

Its judge allows a repeat as many such errors as it has events that only the shorter retention takes, if that may have been in force after the first try and then have been lengthened (PRB2).
