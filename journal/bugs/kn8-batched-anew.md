# KN8: Documents and spans that a shipper batched anew counted twice, despite their ids

- Status: open ([checked](../runs/review-of-the-first-redesigns.md#limits)): a deleted document comes back if it is resent within its key window, once its claim has lost its room, and its whole block was removed or its shard has erased over 65,536 marks. Counting once is fixed for events with ids, and without them it is a limit
- Kind: wrong answer
- Found by: a model's reading of the manual
- Test: `TestADocumentCountsOnceAfterMoreIDsThanThereIsRoomFor`, `TestAResendOfMoreIDsThanThereIsRoomForCountsOnce`, `TestAPausedBlockIsNotAddedAfterItsClaimWasForgotten`, `TestAnErasedDocumentStaysDeletedAfterMoreIDsThanThereIsRoomFor` in internal/gateway/elastic, and `TestADeletedEventStaysDeletedAfterItsClaimAndItsRowAreGone` in test/simulation. `TestADocumentOfADeletedBlockStaysDeletedAfterMoreIDsThanThereIsRoomFor` is expected to fail
- Cost: a block with ids takes one more append, and gets 503 while the dataset's home shard is down. Ids take up to an eighth of a log node's memory, and 16 bytes each in the home's log and state, which so reaches [TJ1](tj1-a-large-state-stops-a-full-log-from-freeing.md)'s size sooner
- Upgrade: After `upgrade finalize`, a `_bulk` document or a span with the id and the contents of one that was saved within the key window is not saved again, unless the dataset was dropped since. Send a new `Idempotency-Key` to have it saved.
- Format: the records `Claim` (87) and `Abandon` (88), the questions 227 and 228, the clash `Claimed`, sections 237 and 238 of a key table, and the call `ingest.forward-identified.1`

**The fix** is [marks in the blocks](../marks.md), for events that were saved at cluster version 4. An id that has lost its room is looked for in the blocks, and claims are no longer thinned. So a new event beside old ones is saved.

Events without ids that are batched anew are the limit whose two histories [NT1](nt1-held-up-outside.md) gives.

A deleted event that is both erased and forgotten is a limit as well: it is saved again. In one history document A is saved, loses its claim for lack of room, is deleted and erased, and is sent again. In the other it is B, of the same time, that was saved, deleted and erased, and A is new. The erasure has left no trace of either, as it must, so the cluster's state and the request are the same. To refuse A would refuse every new event of an unordered backfill for a key window after any erasure. Thinned claims told 409 for some of these, by a guess that also refused new events.

A model's review accepted that only past the key window. Within it, a claim that has room keeps the id's hash through an erasure, so erasure does not require the hash to go. The marks of erased rows, kept for a key window, would tell A from B and refuse no new event. That was then built: a compaction's record has the marks of the deleted rows that it drops, and the shard keeps them for a key window (`internal/shard/erased_marks.go`). They take up to about 4 MB for each dataset and shard, which no budget counts.

**What is open.** No marks are kept if a block goes unread: in a replacement, or in a delete whose times cover all of it. Nor past 65,536 of them, or in a shard that the dataset has left. Keeping them would mean reading the removed blocks before they are collected, which was not tried. Answering 503 while in doubt would not help: the shipper would retry until the window ends, and the event would then be saved.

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
