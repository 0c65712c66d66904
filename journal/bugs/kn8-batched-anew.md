# KN8: Documents and spans that a shipper batched anew counted twice, despite their ids

- Status: partly fixed: events without ids still count twice, and so can a few, or very old ones, whose ids have outgrown their room
- Kind: wrong answer
- Found by: a model's reading of the manual
- Test: `TestDocumentsThatAreBatchedAnewCountOnce`, `TestOnlyTheSameIDWithTheSameContentsIsARepeat`, `TestAClaimThatIsHeldUpNeitherLosesNorDoublesADocument`, `TestRacingShippersCountEachDocumentOnceThroughFaults`, `TestAResendOfMoreIDsThanThereIsRoomForCountsOnce` and `TestIDsThatOutgrowTheirRoomRefuseNothing` in internal/api/elastic, `TestEventsWithIDsCountOnceHoweverTheyAreBatched` in test/contract. Expected to fail: `TestADocumentCountsOnceAfterMoreIDsThanThereIsRoomFor` and `TestADocumentWithoutAnIDCountsOnceIfBatchedAnew` in internal/api/elastic
- Cost: a block with ids takes one more append, and gets 503 while the dataset's home shard is down. Ids take up to an eighth of a log node's memory, and 16 bytes each in the home's log and state, which so reaches [TJ1](tj1-a-large-state-stops-a-full-log-from-freeing.md)'s size sooner
- Upgrade: After `upgrade finalize`, a `_bulk` document or a span with the id and the contents of one that was saved within the key window is not saved again, unless the dataset was dropped since. Send a new `Idempotency-Key` to have it saved.
- Format: the records `Claim` (87) and `Abandon` (88), the questions 227 and 228, the clash `Claimed`, sections 237 and 238 of a key table, and the call `ingest.forward-identified.1`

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
