# Upkeep in a fleet

What the log, the blob nodes and the workers spend on many small tenants. [Receipts](receipts-once.md) have a page of their own.

All runs were on up to nine cores of a 32-core virtual machine that others kept at a load of 40 to 280, and were made once. **So counts are firm, and times are not:** the same load's CPU differed by half between two runs.

## Results

| Run | Goal | Result |
| --- | --- | --- |
| Half of `fleet`, idle | Set up in 2 minutes | 45 s |
| | Under 4 cores for the whole | **Missed:** 2.9 for the half, of which query nodes 1.2 and log nodes 0.6 |
| | Under 2,000 log questions a second for the whole | About 1,750, by arithmetic. Just after the set-up, the half alone asked 1,770 |
| | No election after the first | **Missed:** 6,400 once it served. A run of 20 processes had none |
| An eighth of `fleet`, 7,000 batches a second | 300 µs a batch | **Missed:** 467, and 595 on a fuller machine. A sample of the first had blob nodes at 84, log nodes at 78, compactors at 37 and retention at 20 |

The whole `fleet` and `steady` were not run for this page.

**The later elections are handovers.** On starved cores the log nodes are slow in turn, while they make their logs and while the tenants are set up. Each hands its logs over, and takes them back after 30 s. Excusing a node for 5 s after each recovery in its first minute did not stop that, and was dropped. A node that has handed over also lowers the median that the others are judged by, so leaving it out of the median is the next thing to try.

## A log node under overload

On 64 hosts, the log node's one lock was the first thing to fill, and heartbeats and the control log's calls waited behind every client's frame.

| Waste | Change |
| --- | --- |
| Each connection had a frame waiting for the lock, so a peer's heartbeat waited for all of them | Clients' frames for the shards pass a turnstile, one at a time. Everything else goes straight to the lock |
| A client that heard nothing for 1.5 s hung up, and sent everything again | The node's tick answers the clients that wait at the turnstile. A stuck node has no ticks, and stays silent |
| Every peer asked for the node's condition every 3 s, which took two passes over all logs: 200 ms under the lock with 33 nodes | A status is used again for 300 times as long as it took |
| Each 256 KB of entries had every state's size estimated: 6% of the node | Only those of the logs that have moved |
| When the states had grown, every connection measured the disk's free space: 40% of the waiting goroutines | The first does |

These were not measured apart. On 512 cores at 20M events a second, alerts' p99 fell from 270 to 120 ms with them and the ingest nodes' tick, and the stall every 3 s was gone.

**Left as it is:** a node that is four times as slow as its peers still hands its logs over, and takes them back after 30 s. At 40M events a second on hosts with stolen processors, that made 180 elections a second. Each such node did wait 35 to 230 ms.

## Calls that cost shards times nodes

| Waste | Change |
| --- | --- |
| Each shard's collection read the store's claims from every blob node, and then sent nearly every one a delete. On 64 hosts those were a quarter of the blob nodes' calls | A worker joins its shards' deletes, twice a second |
| Each worker surveyed a shard on every blob node four times a second | It rests longer the more blob nodes there are. With 64, a lost block is found within about five minutes in place of one |
| Seven nodes polled each shard without rules every 10 s: 1,900 questions a second in `fleet` | Five of them do so every 20 s: 1,200 |
| A call to hundreds of shards sent a frame for every call or two | After four calls in a millisecond, the rest leave together |
| Each ingest node's records reached the log when its puts happened to end | They leave on a grid of 25 ms of the wall clock, and pins wait for them |

**Left as it is:** every process that writes reads the store's claims from every blob node, about every 8 s. That is 1,000 calls a second in `fleet`. Skipping it while others claim could leave a gap of over 30 s between stored claims, in which a clone may take the store over.

## What was not built

- **Merging tiny streams after 30 s.** A throwaway patch gained 9% of the write path. But a query of a tenant that is seldom asked would fetch three times as many fresh blocks, and queries' waits come first. Ingest would also take those blocks' age for a backlog.
- **A slower pace of the log's fsyncs.** It can't tell senders on timers from a few that wait for their receipts, and those would get a third of their rate. The client knows, so it does the waiting.
- **One stand-by in place of two.** A shard whose two workers are down would get no upkeep until an operator came. It gained 3% together with longer rests.

## The burst

`bench/fleet burst` **is missed, and far from met.** On eight crowded cores, which it shared with its generator, they were full at 512 partitions.

| One run each | Without the clumps | With them |
| --- | --: | --: |
| 1,024 partitions after | 27 s | 17 s |
| Batches served, of 120,400 | 107,133 | 100,972 |
| Deletes served, of 175 | 153 | 146 |
| Queries served | all | all |
| Every event queryable within | 7.3 s | 5.0 s |
| Records appended | 181,000 | 243,000 |

The second got further, and so had more to do. No answer was wrong, and no batch of the other tenants was refused, but their p99 was 11 to 15 s.

**The floor.** At 8,192 partitions, five deletes a second are 41,000 records and 82,000 questions, and each record is applied by three replicas and three readers. Twelve queries are 98,000 confirmed reads, and as many snapshots. And each of the 4,000 batches is a block of its own. At 512 partitions the cluster took 6.8 cores for 4,600 records and 13,000 reads a second. So the full width is about ten times that work.

Cheaper calls will not close that. A delete would have to be one record that a dataset's shards refer to, and a query would have to confirm a log node's logs in one question.
