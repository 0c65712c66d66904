# Each row carries what identifies it

**The problem.** Whether an event was saved was inferred from three stores with different lifetimes: claims, receipts, and blocks that had no ids. "Forgotten" was read as "new". With a log node of 1 GiB, 20 scattered documents out of 3 million, resent within 30 s, all counted twice. Thirteen open bugs had this cause, and each patch (notes, horizons, thinned claims) had brought another.

**The rule.** Blocks have one hidden column, the mark. Claims and receipts are a cache, and doubt means looking in the blocks. `internal/shard/forgotten.go` says when there is doubt, and `internal/writer/fates.go` what a repeat is told.

| Option | Result |
| --- | --- |
| Count once at read or merge time | Views add up blocks' results, so every query would pay, across shards. Not built. |
| Filters in place of claims | Two racing requests both find nothing. Not built. |
| A mark of its own for every row, with its number in the request | No lookup by values would be left. But it needs a second column, and every gateway would have to carry the numbers through its selections. Not built. |
| **An event's id, or else its batch's mark** | Chosen. |

## Where the build differs from the design

The design had seven rules that held in a model. Three were built another way.

**A fence by position, not a deadline.** A paused writer's block must not land after its claim is forgotten and another writer has looked. The design gave each record a deadline, and had lookups wait for it. At 200,000 events a second the room for claims turns over in seconds, so every lookup would have waited. Instead a record names its claim's position, and a lookup first appends `FenceClaims` through the last forgotten one. It fences ahead, to the middle of the table, so most lookups append nothing. Claims under 2 s old may pass the room, up to 262,144 ids, or busy writers would fence each other out.

**No hook in recovery.** The forgotten times are valid for one epoch. In a new epoch the shard refuses marked batches until a writer has told it the times of all surviving blocks. That one rule covers restores, accepted losses and salvages. A record also names the epoch of its claim and lookups, which voids those that were under way.

**One time for a batch.** A repeat of a request has the same latest time, so a shard keeps that point and not the batch's range. One event from a wrong clock then spoils nothing. Receipts keep their format: the points are kept in eight groups a window, and a group counts as forgotten when its first receipt is.

## The filter

The design named a stored Bloom filter on each block's marks. On paper it fails: at 1% false hits, a batch of 2,000 events gets 20 in every block, and without times each hit means reading the whole column. So an ingest node builds an all but exact filter from the column, once it has read half as many marks of that block in lookups, and keeps it in memory.

The first filter was buckets of 32-bit tags. Probing it was 69% of the ingest node's profile in the backfill, since each probe missed the cache twice and mispredicted a loop. One word of Bloom filter in front of each bucket took the ingest node from 5.9 to 4.5 µs an event, although the second run had less room for claims, and so more batches with lookups.

## Cost

`go run ./bench/marks -baseline OLD -- --memory 256MiB` sends 3 million events of five fields, 2,000 to a request, from six senders that wait for their replies. Over four fifths come after the room for claims is full. The whole cluster and the senders shared four cores of a machine that was busy with other work, and the data was in memory. The builds ran alternately. CPU is that of all nodes, in µs an event.

| Load | c1638c7 | With marks | Ratio of medians | Ingest node alone |
| --- | --- | --- | --- | --- |
| Backfill with ids, in no order over 30 days | 8.2, 8.5, 8.5 | 11.6, 11.7, 14.6 | 1.4 | 2.0 to 3.6 |
| Spans, a fifth of them up to 30 s late | 9.1, 9.0, 10.8 | 12.9, 12.4, 10.3 | 1.4 | 2.0 to 3.0 |
| Batches under UUIDv7 keys | 1.9, 2.1, 2.0 | 1.5, 1.7, 1.3 | 0.75 | 0.62 to 0.54 |
| Ids without times, one run of 2 million | 8.1 | 9.8 | 1.2 | 1.8 to 2.5 |

Batches under UUIDv7 keys get no marks and no lookups. Their row is of 8 million events, 5,000 to a request, from 12 senders, at 512 MiB. It shows no cost, and is no gain of this change: the build had other changes too, and the machine was noisy. A first try with the smaller load took only seconds a run and went the other way, with 2.4, 1.4 and 1.9 against 2.6, 2.0 and 2.7. The first two rows are from before lookups also asked for the marks of erased rows, which then added a small question to each shard.

The backfill's rate fell from about 160,000 events a second to between 51,000 and 104,000. The spans' rates were between 45,000 and 124,000 in both builds. In the one slow run that was sampled, the senders mostly waited in the batcher, which holds batches back to share blocks.

A lookup costs events × the blocks that meet their times. It was not measured beyond 3 million events. Once the filters of a dataset no longer fit, at about 20 million ids for each GiB of an ingest node, lookups read columns again. That is slow, and then 503, but never wrong. Timeless ids at a high rate are the worst case, since every block of the key window meets them.

## Tests

`TestEventsCountOnceHoweverLateTheyComeAgain` in test/simulation has what the model left out: deletes, erasure, handovers and batches without ids, beside losses, pauses and tiny rooms. 271 seeds passed. Its four usual seeds catch a build without `Abandon`, and one whose handovers leave the forgotten times behind. They missed one that forgets the survivors of a loss, which `TestDocumentsThatOutliveTheirClaimsCountOnce` catches. `TestAPausedBlockIsNotAddedAfterItsClaimWasForgotten` catches one without the fence. The fault checker has the feature `marks`, and caught each of three planted bugs: forgotten claims that leave no times, forgotten receipts that leave none, and a merge that drops the marks.

## Wrong guesses

- **A batch of nothing but repeats needs no receipt.** That holds if its events have times. A timeless event's window can end before that of the request which left it out, and the request's retry then saved it again.
- **A marked claim whose key has a receipt means a marked block.** A retry across the upgrade claims its events anew, and its key has the receipt of a block without marks. It found no mark and saved the document again. The stored clusters of earlier releases showed that. A shard now knows where its marked blocks begin, and an earlier receipt stands for its events.
- **A request has one mark.** A large one has one for each slice if a small node saves it: [MRK1](bugs/mrk1-slices-and-the-whole-have-other-marks.md).
- **An event that is both erased and forgotten may be saved again.** A model's outside test brought a deleted document back within 9 s, with no fault. The marks of erased rows now stay in [tombstones](tombstones.md) for a key window.
- **The simulation found doubles after losses, twice, and both were its own.** The test log's `Lose` replays only untrimmed records. And real workers stop when a log's history changes, which the simulated compactors did not, so a merge from before the loss named blocks by reused numbers.

## What is left

- Lookups by values remain, for rows without ids after an erasure and for rows from before the upgrade. Thinned claims, the note of what was left out, and `writer/unmarked.go` serve only batches of cluster version 3, and can go once no cluster writes it.
- Forgotten times never shrink, and after a rollback they are whole blocks' ranges. A block with one event from the far future then makes every batch of its dataset need a lookup.
