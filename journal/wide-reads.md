# Reads over thousands of shards

**Problem.** `bench/fleet burst` never reached 8,192 partitions on eight cores. Its twelve wide queries a second made a goroutine, a timer, a call and a round between log nodes for each shard, whether or not that had changed: 50 µs or more for each shard read. [Deletes](delete-convoys.md) have a page of their own.

**The floor.** With next to no queries and no deletes, the batches and the growth alone took 7.3 of the 8 cores at full width: log 2.4, ingest 1.5, compactor 1.4, retention 0.7, blob 0.7. Twelve queries over 8,192 shards are 98,000 shard reads a second. To fit in what is left, one would have to cost 5 µs, the view's part included. My first guess was that a cheap confirmation would get there. It did not, so runs had to be shared as well.

## What each change gained

These are single runs, one after another, on eight cores of a virtual machine whose other cores were busy, with the data in memory. So counts are firmer than times.

| Without deletes | Reached | Batches served | Queryable within | Query nodes' CPU-seconds |
| --- | --- | --: | --: | --: |
| Before, twice | 4,096 at 29 and 30 s | 87% | 8 and 19 s | 90 and 135 |
| With polls | 4,096 at 26 s | 94% | 2.1 s | 73 |
| With shared runs, and a rest for the compactor's planning of summaries | 8,192 at 27 s | 100% | 2.3 s | 50 |

The last two were not measured apart, but they are in different processes. The compactor went from 25 to 21 CPU-seconds, and from 1.5 to 0.7 cores at full width.

| With deletes in convoys | By itself |
| --- | --- |
| A view's group polls its logs, takes a stream of deletes in once a second, and runs are spaced four times as far | Query nodes 69 to 61 CPU-seconds. Batches served 88 to 97% |
| Huge pages and fewer collections for log nodes | Log nodes 84 to 74 CPU-seconds, for 3% more records |
| A hurried log node's rewrites are spaced by its number of logs | With the room that they reserve in memory, they were up to a fifth of its profile. The total was lost in the noise |
| The log client dispatches the calls that come together under one hold of its lock | 2,900 goroutines had queued there during a doubling, and none since. It was timed only together with the convoys' making way, and both together reached 8,192 |
| The scrub counts a tiny copy as 32 KiB | Blob nodes' peak went from 1.6 cores to about 1 |

## Polls

A poll sends the two messages of a [witnessed read](reads-with-witnesses.md) for every shard, in one frame to each log node, and matches replies by ranges of IDs. So it needs no new message and no new argument for safety. It retries nothing. Whatever is unusual is left to the old path, which keeps all that it knew about elections, silence and partial answers.

A message that named all of a node's logs at once was not built. The log nodes' part of a poll is a few µs a shard, and the rest of a shard read is about 30.

The fault checker catches a poll that stands in for the next. `TestAPollGivesOnlyPositionsThatAMajorityStandsBehind` catches one that needs no witness.

## Shared runs

**A shard that has not moved still costs a query node something:** a snapshot, its part in the view's reading, and the choice of summaries. Keeping each group's last result would not help here. About 330 of 8,192 shards change between two queries, so only 7% of the groups of 64 are unchanged, and a delete changes them all.

| Option | |
| --- | --- |
| Share replies at each node that reads shards | Requests that use `now()` differ there, so it would help the benchmark and no dashboard |
| Let a request join a run that has begun | It would miss writes that were acknowledged before it came |
| **Space the runs at the coordinator, and share the next** | Chosen. The run begins after all of its requests have come, so its `now()` and its positions are right for each |

Eight coordinators with 1.5 requests a second each would share little. So a busy node's answer hints at one node. A client that ignores hints gets about 7 runs a second in place of 1, by arithmetic.

Different queries can't share. With `--panels 12` and no deletes, they took 3.7 cores. An allowance that applied only on a starved node refused 11 of 420, too late to help, so it now applies on a busy one. It then refused 34 and kept events queryable within 1.8 s, but **it does not yet protect the others.** Query nodes still took up to 4 cores, the dataset stopped at 4,096 partitions, and other tenants' batches had a p99 of 2.6 s. The allowance counts shards, and not the builds of twelve views in each new group.

## What failed

- **Making the other roles nicer than the log nodes** by 4 to 10 more steps changed nothing. The cores are full of work that is needed.
- **Huge pages for query nodes and compactors** gained nothing that showed.
- **Trimming the log node.** At full size a third of it is system calls, and nothing else in its own code is over 3%.
- **An ordinary query's wait for its position,** 13 ms at full size, is nearly all in the call to the log, and not in replay. TCP's round trip there had a median of 4.6 ms and a p90 of 14, and a read waits for the slower of two. Asking both witnesses at once would shorten that, for half as many packets again. It was not tried, since only many machines can show it.

## Result

`bench/fleet burst --cores 10-17` on 40936a63, with the generator on two more cores and the data on a disk that other work shared.

| | First | Second | Third | Bar |
| --- | --: | --: | --: | --- |
| 8,192 partitions after | 27.4 s | 28.2 s | 26.8 s | Held |
| Batches and queries served | all | all | all | Held |
| Every event queryable within | 2.1 s | 2.3 s | 2.1 s | Held |
| Deletes served, of 175 | 173 | 169 | 147 | **Missed** |
| Other tenants' queries, p99 before and during | 11 and 105 ms | 10 and 183 ms | 8 and 102 ms | **Missed** |
| Their batches | 48 and 781 ms | 37 and 749 ms | 37 and 499 ms | **Missed** |

Two runs of a slightly earlier build served 174 deletes and 99.4% of batches, and took 28.2 and 29.2 s. A further one missed nearly everything while another process had over two of its cores, so the margin is thin. No answer was wrong in any run.

**What limits it.** From 1,024 partitions on, about 90% of the cores are in use: log 2.1, query 1.9, ingest 1.2, compactor 0.9, blob 0.8, retention 0.5. Each message of another tenant waits for a core, and its batches share the one ingest node. Even with no deletes and three wide queries in all, their queries' p99 rose from 10 to 74 ms. So that bar needs cheaper batches, and no change to reads can meet it.

Deletes give way to the growth, and the last take over 20 s. In the first two runs a few were refused. In the third, 28 timed out, which is about as many as covered all 8,192 shards, although the cores were by then mostly idle. That was not traced.
