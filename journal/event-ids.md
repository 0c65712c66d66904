# Counting an event's id once

Since cluster version 4, claims are only a lock and a cache: see [marks](marks.md). This page tells how they came about.

**The problem.** A shipper that batches its queue anew after a failure sends saved events under a new key, which may lead to any shard. Elasticsearch counts an `_id` once. Shardlog counted it twice ([KN8](bugs/kn8-batched-anew.md)).

Only the last option was built. The others were judged on paper.

| Option | Result |
| --- | --- |
| A key for each event | 130 bytes each, against `remembered_keys`: a shipper of 1,000 events a second would be refused on three nodes of 1 GiB. |
| Route each event by its id | A request becomes a block in every partition, is no longer saved whole, and ids must move at each change of width. |
| Send every batch with ids to the home | Exact in one record, but a dataset of spans could never use a second shard. |
| Look ids up, then save | Two requests that race both find nothing. |
| Leave repeats out in queries | Every query pays, and a deleted event returns. |
| **Claim the ids in the home, then save where the key leads** | Chosen. |

**Claims.** Once a block is stored, one `Claim` record names its events, its batches' keys and its blob. It is void if another block holds any of them. The writer then asks who that is, and looks for that batch's receipt.
With one, the events are saved, and it builds its block without them. Without one, it appends `Abandon` for that blob to the rival's shard, looks again, and claims the events in the rival's place.
A shard gives every record that names a blob the first one's verdict, so that fence needs no clock and no new state. A rival that is alive starts again, and finds the new claim.

Only a receipt makes an event a repeat, and receipts already follow handovers, restores and accepted losses. So a claim that is lost, forgotten or left by a dead node can cost a double count. The guess that it never costs an event was wrong: the receipt of a batch that left events out can outlive the block that has them ([IDS3](bugs/ids3-a-receipt-lacks-its-left-out-documents.md)).

**What is the same event.** The id, the request's `Idempotency-Key` if it has one, the time and the values are hashed, from the parsed columns, so that another order of fields or another encoding of OTLP makes no difference. The id alone would drop the second state of a document, which Elasticsearch would keep in place of the first.

**Memory.** An exact set needs room for each id, so no bounded memory holds an hour at any rate. Refusing would stop ordinary shippers, and a filter with false positives would lose events. So the oldest claims go early.
Replicas must forget alike, so each record carries the dataset's room, which the writer asks of the home's leader once a second. Spilling older ids to the blob store would keep the whole window, and was not tried.

**Cost.** A block with ids takes one more append, of 16 bytes an event, and needs the home's log. Other batches take none.

Six senders of two-field documents and a whole cluster shared four busy cores, for one run of 30 s each:

| | Events a second | CPU of each log node, for an event | Its peak, of 1 GiB |
| --- | --- | --- | --- |
| Without ids | 903,000 | 0.15 µs | 76 MB |
| With ids | 390,000 | 1.15 µs | 356 MB |

Nothing was refused, nor at budgets of 128 MiB. In a minute of kills, pauses and changes of width, with over a tenth of the requests batched anew, each of 15 million documents counted once.
