# Deletes go round a wide dataset together

**The problem (LIM4).** In `bench/fleet burst`, five deletes a second each asked every shard for its fields, asked it for its backlog, and appended to it. Each visit was a round between log nodes. Each append also woke three readers, and had query nodes read the shard's blocks again. Eight cores were full at 512 partitions.

All runs were made once, on eight cores of a virtual machine that others kept at a load of 60 to 190, with the generator on two more. Equal runs differ by seconds.

## The floor

A delete must have a position in every shard. At 8,192 partitions that is 41,000 records a second, each applied by three replicas and three readers.
Applying one took a replica 7 µs and a reader 2 to 4, mostly in misses of the cache. With the call, the replication, the snapshots and the collector, I estimate 100 µs in all: **four cores.** Without deletes, the burst leaves about half of one.

So no saving on visits lets eight cores take that stream for good. The burst is at its full width for six seconds, though, and a delete has 30. The design therefore shares the visits, and has the records wait for the batches.

## The design

There is no new message, record or format. `internal/writer` has it in `convoy.go`, `canvass.go` and `convoy_gate.go`.

- A sweep of the shards that finds no other under way goes at once, as before.
- Any other joins a **convoy**, which leaves for 64 shards at a time, in a circle. A rider gets on wherever the convoy is, and off after one lap. Its calls leave with the log's next burst, so a shard's records share a frame, a write and a round of replication.
- The first rider to bring a question to a stop asks it for all. Nobody joins a stop that has left, so each answer is from after each rider's start. If that rider gives up or goes ahead, the others ask for themselves.
- The convoy waits while 512 calls are unanswered, and during a change of width.
- A delete whose lap would not fit in its time waits up to 5 s before the home shard has it, and then gets 429. Later ones get it on arrival.

## What each step gained

| Build | Partitions | Batches served | Deletes served | Queryable within |
| --- | --- | --: | --: | --: |
| 8d5259aa, with 1 wide query a second | 1,024 at 22 s | 94% | 94% | 13.7 s |
| The same with no deletes and 0.2 wide queries | 4,096 at 23 s | 95% | | 1.8 s |
| Convoys with a window of 3,072, and the two caches below. 0.2 wide queries | 4,096 at 27 s | 95% | 96% | 1.8 s |
| **From here on, today's whole load,** and polls for wide reads. A window of 1,536 | 2,048 at 25 s | 93% | 93% | 1.6 s |
| A window of 512, longer laps at middling widths, a halt while keys move, shorter handovers | 4,096 at 25 s | 98% | 96% | 3.6 s |
| A halt while new shards are prepared too. Data on a disk, and no longer in memory | 8,192 at 27.2 s | 100% | 93% | 2.2 s |
| A wait before the refusal | 8,192 at 27.5 s | 100% | 100% | 2.5 s |
| The final convoys, which count every delete that has passed the gate | **4,096 at 23 s, and no more by 30** | 99.9% | 100% | 2.7 s |
| The same again | 8,192 at 29.2 s | 99.7% | **95%** | 3.0 s |

Other work landed between the rows, so they do not show each change alone. These did, in profiles:

| Waste | Change |
| --- | --- |
| Each of a compactor's jobs parsed all pending deletes: 11% of the compactor | It shares the query nodes' cache. That left the profile |
| Each copy was decoded into a text and a map of its own, in every shard | A process decodes equal bytes once. Not measured alone |
| Hashing and formatting a call's targets was two fifths of applying a delete | Fewer hashes, and no `fmt`. Not measured afterwards |
| A moving key waited for four round trips after its fence | Two |
| Each verdict of a wrong shard dropped the route, and 570 batches were seen asking the home for it | A route that explains the verdict is kept |

**The price.** Overlapping deletes are slower on idle logs: about 2.5 s each at 1,024 partitions, and 5 s from 4,096 on. In the burst their p99 is 22 to 24 s.

## Wrong guesses

- **That sharing the visits would do.** It made a delete cheaper by less than the dataset grew. Most of the gain came from giving way. The log serves calls in order, so 3,072 copies in flight took three quarters of it from a change of width that had 1,024.
- **That only the full width mattered.** At 512 partitions a lap was as short as the time between two deletes, so nothing was shared, and the cores were full already.
- **That the speed of the last second predicts a lap.** It refused 7% of the deletes just after the last change of width, which is the peak. Hence the wait.
- **That the riders are all the work ahead.** On slow logs a dozen more deletes are on their way to the home shard. A test of the gate failed now and then until it counted them.
- **That data in memory flatters the log.** There `fallocate` clears pages, which was 11% of the log nodes.

## Not built

| Option | Why not |
| --- | --- |
| One record for several deletes | Vectors, summaries, tickets and receipts all name a delete by its position, and each shard would still apply every one. |
| One call to the log client for a stop's appends, without a goroutine for each | It would save about 8 µs of the 100. |
| One list of deletes that a dataset's shards refer to | The only way under the floor. It changes what a position means for every reader. |

## What is left

- **99% of the deletes are not served reliably.** Three further runs, at 40936a63, reached 8,192 partitions and served 173, 169 and 147 of 175. In the second and in the table's last row, the gate refused deletes after the load had ended. A full stop is over the window, so a lap is 128 round trips however idle the cores are. A window that widens when no batch is waiting is the next thing to try.
- **Not traced:** in the third, the 28 deletes that spanned all 8,192 shards timed out twice, on mostly idle cores. The first error was an append to one shard that had got no reply and no retry. A slow shared disk would do that, and so would one stuck log. The nodes' logs were not kept.
- **The other tenants' p99 is far from "at most doubled":** their queries go from 9 ms to 170 to 240. The cores are full without any delete, and it was 115 ms then.
- Eight cores can't take five deletes a second at 8,192 partitions for long. The excess gets 429.
- Only deletes on one ingest node share a convoy, and it halts only for that node's changes of width.
- Erasure is as it was. A shard without matching rows still has its blocks searched and restamped, and its blobs listed, in queues of a fixed size.
