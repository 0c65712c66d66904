# Waking less, and a cheaper hash

**Problem.** At ab18a17 the write path took about half of `steady`'s CPU, and the aim was 0.6 of that. A profile with the kernel in it, at 800,000 events/s, in µs an event:

| | | Of which |
| --- | --: | --- |
| Ingest | 2.02 | parsing 0.81, the content hash 0.36, zstd 0.36, encoding 0.19; HTTP, sockets and the scheduler 0.33 |
| Log, with its files in memory | 0.18 | applying records 0.03; the rest is waking and sockets |

Go's monitor thread made two thirds of the log and blob nodes' context switches, and three quarters of an ingest node's when batches were small.

All figures are from four cores of a Xeon virtual machine whose load was 30 to 200. Pairs ran side by side unless it says otherwise, and **single changes were measured once**. "ms/s" is CPU.

## Result

ab18a17 against 06c10bd4, which also has other work on blob nodes and compactors. The first two rows are `bench/standard` with a tenth and three tenths of its queries, and the others `bench/protocols`.

| µs an event | ab18a17 | Now | Ratio |
| --- | --- | --- | --- |
| Ingest, log, blob and compactor at 800,000 events/s, in turn | 3.13, 3.02, 3.19 | 2.04, 2.08, 2.25 | **0.65, 0.69, 0.71** |
| The same at 250,000 | 3.07, 2.97, 3.17 | 2.09, 1.99, 2.21 | 0.68, 0.67, 0.70 |
| Batches of 10: ingest, log and blob | 52, 67, 29 | 50, 13, 12 | **0.95**, 0.19, 0.42 |
| Batches of 100 | 5.6, 4.5, 3.9 | 3.5, 2.2, 3.0 | **0.63**, 0.48, **0.76** |

**The aims of 0.6, and of half for small batches, are missed.** At 800,000 events/s ingest went from 1.71–1.78 to 1.24–1.38, log nodes from 0.17–0.19 to 0.13–0.16, and the four roles' context switches from about 22,000 a second to 11,000.
The worst run with batches of 10 cost what batches do when they don't linger, so a stall had probably misled the probe.

At 250,000 events/s the median acknowledgement is 14 to 20 ms later, and its p99 was 290, 248 and 285 ms against 255, 246 and 280. Alerts' p99 was 63, 64 and 88 ms against 68, 81 and 138.
A lone sender's median, in turn, was 4.7, 2.6 and 2.6 ms against 2.2, 3.0 and 2.8.

**Roofline.** In one thread a standard event now takes 650 ns: zstd 227, the hash 85, parsing 266 and encoding 71. With the core's other hyperthread busy it is about 950, which is what the cluster shows. Requests add 0.25 µs.
A tenth less is in reach: builders regrow their arrays (90 MB/s), and blocks' fixed costs. More would need a faster zstd.

## What each change gains

| Change | Gain |
| --- | --- |
| BLAKE3 | Hashing 0.36 to 0.10 µs |
| [Parsing by windows](event-parser.md#windows) | Parsing 0.81 to 0.47 µs |
| Raw system calls on sockets | With batches of 10, ingest 110 to 92 ms/s, and 2,400 switches a second to 700 |
| Reading lingering senders once in 25 ms | The same, 92 to 75 ms/s (66 at 50 ms). The standard load gains only 2% |
| A thrifty read index, appends in one frame, put calls of 3.5 MiB | Log nodes 152 to 131 ms/s, under all of `steady`'s queries |
| Going straight to the gatherer | Four ingest nodes: 541, 534 and 524 ms/s to 477, 485 and 494 |
| More timers on one beat | An idle cluster 44 to 39 ms/s |

**The hash.** bc6673b used XXH3, so SHA-256 was most of the 22 to 30% that ingest had picked up since. The log nodes' rise was not bisected. Since ab18a17, a small request had picked up nothing that showed above the noise.

| GB/s, for a body of | 4 KB | 40 KB | 200 KB | 2 MB |
| --- | --: | --: | --: | --: |
| SHA-256, with its instructions | 1.2 | 1.2 | 1.2 | 1.2 |
| `zeebo/blake3` | 1.1 | 2.0 | 2.1 | 2.2 |
| `lukechampine.com/blake3` (kept) | 1.5 | 3.6 | 4.3 | 4.4 |

The winner starts goroutines from 64 KiB on, so it is fed 48 KiB at a time. Receipts don't say which hash they have, so no record changed: the old ones are computed only once a shard has found a mismatch.
The price is that a body of up to 8 MiB is kept until its verdict.

**Raw calls** had [lost before](write-path-cost.md#a-fourth-look-fewer-threads). The monitor thread starts its 20 µs naps again whenever an ordinary system call ends a process's idleness, and not for a timer or the network poller. Fsync still does that.

**Coalesced reads.** The runtime's poller can't leave a socket out, so ingest's listener has one of its own. `SO_RCVLOWAT` would silence a socket, but hide its input from any other poller too.
The proxy does not coalesce, since its clients' connections also carry queries.

**The read index** made 500 of a log node's 900 inputs a second. A timer for the hedge would wake the process even if it were stopped, so the next input hedges.

## What lost

None of these was committed: they were a system call, or constants.

- *Huge pages for the heaps:* ingest 647 ms/s against 658.
- *A linger of 250 ms:* the write path 634 ms/s against 646, for 90 ms of the p99. That is its fourth loss.
- *A beat of 100 ms:* blob and log nodes 175 ms/s against 196, for 35 ms of the p99. That is a fixed 0.03 µs an event in `steady`, and incidents need the slack. It [won later](between-hosts.md), with more nodes.

## Wrong guesses, and what broke

- I expected wake-ups to be most of ingest's cost. At `steady`'s rate, 84% was building blocks.
- I expected requests that are read together to cost a third as much. They still take about 130 µs, in a flat profile.
- The linger probe took batches that were read late for senders that wait, so it now allows for 75 ms. Then `TestExactlyOnceUnderFaults` failed once in ten runs, with no batch sharing a block:
  one repeat sent all the rest of its group into blocks of their own. A group now goes again without its repeats. With 2% of repeats, 3,000 batches take 113 blocks. Letting the rest join the next group instead took 920, since that has repeats too.
