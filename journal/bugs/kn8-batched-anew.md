# KN8: Documents and spans that a shipper batched anew counted twice, despite their ids

- Status: fixed for events with ids. It is a limit for events without them, and for a deleted event that is resent after the key window ([checked](../runs/review-of-the-first-redesigns.md#limits))
- Kind: wrong answer
- Found by: a model's reading of the manual
- Test: `TestADocumentCountsOnceAfterMoreIDsThanThereIsRoomFor`, `TestAResendOfMoreIDsThanThereIsRoomForCountsOnce`, `TestAPausedBlockIsNotAddedAfterItsClaimWasForgotten`, `TestAnErasedDocumentStaysDeletedAfterMoreIDsThanThereIsRoomFor` in internal/gateway/elastic, and `TestADeletedEventStaysDeletedAfterItsClaimAndItsRowAreGone` in test/simulation. For tombstones, `TestADocumentOfADeletedBlockStaysDeletedAfterMoreIDsThanThereIsRoomFor` and the others in internal/gateway/elastic/erased_test.go, `TestOnlyTheMarksOfADeletedBlockOutlastItsErasure` in internal/retention, and `TestNoNumberOfErasedEventsComesBack` in test/simulation
- Cost: a block with ids takes one more append, and gets 503 while the dataset's home shard is down. Ids take up to an eighth of a log node's memory, and 16 bytes each in the home's log and state, which so reaches [TJ1](tj1-a-large-state-stops-a-full-log-from-freeing.md)'s size sooner
- Upgrade: After `upgrade finalize`, a `_bulk` document or a span with the id and the contents of one that was saved within the key window is not saved again, unless the dataset was dropped since. Send a new `Idempotency-Key` to have it saved.
- Format: the records `Claim` (87) and `Abandon` (88), the questions 227 and 228, the clash `Claimed`, sections 237 and 238 of a key table, and the call `ingest.forward-identified.1`. From cluster version 4, sections 51 to 53 and the records `StripTombstones` (102) and `EndTombstones` (103)

**The fix** is [marks in the blocks](../marks.md), for events that were saved at cluster version 4. An id that has lost its room is looked for in the blocks, and claims are no longer thinned. So a new event beside old ones is saved.

Events without ids that are batched anew are the limit whose two histories [NT1](nt1-held-up-outside.md) gives.

**A deleted event** came back if it was resent within the key window, once its claim had lost its room and its row had left the blocks. The marks of such rows now stay in [tombstones](../tombstones.md) for a key window, however the rows left and however many they are.

Past the key window that is a limit: the event is saved again. In one history document A is saved, deleted and erased, and is sent again a day later. In the other it is B, of the same time, that was saved, deleted and erased, and A is new. The erasure has left no trace of either, as it must, so the cluster's state and the request are the same.

## Before marks

## How it showed

The manual admitted it. A reply is lost, the shipper sends the same documents along with some new ones, and they count twice.

## Cause

Only the hash of a whole request was remembered.

## Fix

[Events with ids are claimed in the dataset's home](../event-ids.md) before their block is added.

## What remains

**Events without an id** count twice, and no fix is possible. In one history a shipper logs `a`, loses the reply, logs `b` and sends both. In the other it gets the reply, and logs `a` and `b`. The cluster sees the same requests.

**An id is forgotten early** once the dataset has had more than its room: up to 1.5 million ids for each GiB of a log node, and at most 4 million. A resend of more than that once doubled whole, since each batch pushed out the claims that a later one needed. Now a claim that loses its room is thinned to every 32nd event and its last, which reaches up to 8 times as far. The unknown neighbours of such an event are left out, and get 409. A new event among them gets that too.
An event still counts twice if it comes without such a neighbour. That could be mended by keeping older ids in the blob store, which was not tried.
An id is also forgotten if the home loses records or a backup is abridged.
