# What an event costs to write

**Problem.** The cluster has 10 µs of CPU for each event, and queries want half. At 2631253, the baseline, the write path took 7.4 µs on a
busy machine: ingest 3.5, blob 1.5, compactor 1.3, log 1.0. Three quarters of the blob and log nodes' time was in the kernel, and hardly any of that was for bytes:
250 blocks a second made 146 fsyncs on each blob node and 177 on each log node.

## Result

`bench/standard` at 1M events/s on 10 cores, 30 s after 12 s of warm-up, on an otherwise quiet AMD EPYC machine; `bench/peers` ran meanwhile on other
cores and the same disk. Runs alternated, and are in order. The baseline's first was slowed by its host. No answer was wrong.

| | 2631253 | b5fb2a6 |
| --- | --- | --- |
| Ingest, µs per event | 3.11, 2.34, 2.53 | 2.05, 1.81, 1.81 |
| Blob | 1.76, 0.93, 1.01 | 0.74, 0.69, 0.67 |
| Compactor | 1.37, 0.83, 0.90 | 0.79, 0.76, 0.68 |
| Log | 0.67, 0.83, 0.88 | 0.62, 0.56, 0.56 |
| Write path, with retention | 6.99, 5.01, 5.42 | 4.22, 3.85, 3.75 |
| Acknowledgement p50, ms | 208, 100, 97 | 126, 124, 124 |
| Acknowledgement p99, ms | 5,100, 230, 202 | 208, 204, 202 |
| Narrow events per CPU-second (6M) | 108k, 219k, 202k | 240k, 281k, 285k |
| Bytes per narrow event | 20.9, 19.5, 19.5 | 19.6, 19.5, 19.5 |

Such short runs see few second merges, so they understate the compactor. The median acknowledgement is 25 ms later, which is the beat below.

Later, at 75e05b8, three runs of 110 s with two ingest nodes and faults put the write path at 4.26, 4.15 and 3.98 µs (ingest 1.8 to 2.0, compactor 0.9,
blob 0.8 to 1.2, log 0.4). The aim of well under 4 is missed. Every latency limit held, with 6.2 to 6.4 cores busy, but memory was not level: each query node grew to 9 GB.

| Fault at 1M events/s, one run each | Back within the limits after |
| --- | --- |
| Ingest, blob, log node killed for good | 1, 0, 0 s |
| The same paused for 20 s | 2, 0, 2 s |
| Compactor killed and restarted | 0 s |
| The median tenant sends 50 times as much | the others' p99: acknowledgements 226 to 222 ms, alerts 29 to 30.5 |

In that sitting 10M narrow events gave 353,000 and 342,000 events per CPU-second (one more run gave no figure within its 42 s), against 190,000, 246,000 and 263,000 for
the baseline. But their eight waiting senders got 680,000 events/s instead of 820,000 to 970,000: they share more blocks and fsyncs, and wait for each other to do so.

## What was done

Other figures here are from a machine with a load of 45 to 1,600 on 32 cores. Counts are sound there, and times only when two versions ran at once.

**Hold bodies, not columns** (e09ec86). Batches used to be parsed on arrival, held as columns, and copied into one builder, which took 9% of ingest.
Now they wait compressed and are parsed straight into their block. If any is bad, all go again alone, so a builder never has to be undone.
My first version kept the old rule for pooling builders, dropped nearly all of them, and allocated 194 MB/s instead of 60.

**A beat** (e09ec86). Blocks whose senders are on timers leave every 50 ms by the wall clock. At 500,000 events/s, fsyncs a second fell from 146
to 39 on a blob node and from 177 to 77 on a log node.

**Names that choose their homes** (cb47b72). With many blob nodes a beat's blocks would each go to three different ones. So the last digits of a name now are its
placement group, and a writer uses one group for a whole beat. Where every blob host has a writer, it picks a group with a home on its own host, and readers try their own
host first. That should spare a third of the bytes put. It needs more than one machine to show, and I have not measured it.

**Hedging against oneself** (5252188). A compactor that was busy merging missed its own 20 ms deadline, and hedged 82 to 253 reads a second out of about 250.
Workers now wait 500 ms. The compactor also runs at nice 5 on all its cores, where it used to leave half of them idle, and datasets' timers drift apart.

**The runtime's monitor thread** took 18% of a log node, in naps of 20 µs (`internal/slack`). With a millisecond of timer slack, log nodes cost 0.39, 0.43 and 0.38 µs
per event, against 0.47, 0.54 and 0.49 at the same time without. The whole cluster gained -1, 6 and 2%. Setting the slack before the runtime starts and undoing it
for the other threads failed, since the runtime clones threads from one that runs no Go code.
It has since been removed (57f4894). The monitor sometimes starts a thread itself, which inherits its slack and then runs goroutines, so its own test failed now and then.
A gain that the whole cluster did not show clearly was not worth late timers and a signal handler in C.

**Outliers** (cb47b72). One event that is days late made every time in a fresh block 30 bits wide. Coding only such columns as planes took shared blocks from 39.5 bytes an event to about 36.

## What did not pay

- *Profile-guided optimisation*, from all roles under the standard load: 143k, 143k, 175k events per CPU-second, against 147k, 149k, 170k at the same time without.
  It also made the first build take almost 5 CPU-minutes. No profile is committed.
- *Full effort on fresh blocks* saves 8 to 10 bytes an event for 270 to 390 ns. At 5.7 ns a byte and about four crossings that is no gain. On a dearer network it would be.
- *Tuning the merge* (d7c2011) gave 3 to 6%. Its profile is flat.

## Floods

`bench/flood` on four cores with 512 MiB a process, for 3 s, in the same sitting as the table above. 300 senders flood, and another tenant sends one small batch at a time.

| The other tenant's wait, ms | 2631253 | b5fb2a6 |
| --- | --- | --- |
| Alone, p50 | 4.2, 2.6, 3.0 | 3.8, 3.2, 2.6 |
| In the flood, p50 | 45, 27, 32 | 5.6, 4.7, 4.8 |
| Alone, p99 | 5.3, 4.2, 3.8 | 4.9, 4.3, 3.7 |
| In the flood, p99 | 203, 106, 117 | 30, 28, 21 |
| Batches of the flood saved | 675, 875, 878 | 1,138, 1,045, 1,362 |

Go does not look at the network while all its threads compute, so ingest now has one thread more than it parses on, and no tenant gets more than half the processors
while another is about. The median now less than doubles. The p99 of a lone sender still grows sixfold, which is a miss: it shares calls, fsyncs and four cores with the flood.

Memory held with 600 senders and 256 MiB a process: ingest peaked at 219 MiB, the compactor at 226 and blob nodes at 91. Blob nodes now refuse puts past a third of their
budget, which ingest passes on as 429, but no run has pushed them that far. Bodies of 8 million `{"a":1}` peaked at 497 and 447 MiB of 512. Bodies of 22 million `{}`
still pass it (545 and 569, and ingest 643 of 640): the API requires that they be accepted, and a batch must be one block.

## A second look

One 8-core virtual machine, the standard load at 400,000 events/s, single runs of 40 to 75 s unless it says otherwise. **Its host was shared**: unchanged ingest code cost from 2.0 to 2.5 µs, which is more than most effects here. A profile, in µs per event:

| | | Of which |
| --- | --- | --- |
| Ingest | 2.2 | parsing 1.0, zstd 0.3, encoding 0.2; HTTP, sockets and the scheduler 0.6 |
| Blob | 1.2 to 1.5 | the kernel finding and clearing pages for its cache, 0.5 |
| Compactor | 0.8 | merging 0.6 |
| Log | 0.6 | nearly all wake-ups and system calls |

Hashing does not show, and the load does not pass through `up`'s proxy. **Disk writes are 219 to 239 bytes an event**: 68 to 78 on each blob node, and at most 1 on each log node.

**The total did not measurably fall.** With a 4-minute warm-up it was 5.0 µs before the last three changes below and 5.6 after, on a busier host: the generator's own lag had gone from 14 to 37 ms.

**Copies that nobody reads** (2fb150f) now leave the page cache once synced. Blob nodes cost 1.07 and 1.08 µs, against 1.31, 1.48 and 1.49 in the runs just before, and 1.17 in an earlier, shorter one.

**Convoys** (6d3a3e8). The narrow benchmark's eight senders made 565 blocks of 622 batches a second, and 247 fsyncs on each blob node. Now a dataset's waiting senders are kept in step, and a log node lingers 1 ms over a burst (090a738). Blob fsyncs fell
to 112 a second. 10M events gave 264,000 per CPU-second before, and 297,000, 313,000, 316,000 and 401,000 after, with no fewer events a second. So 360,000 is missed at the median there. On six cores of a shared Intel machine, 20M events gave 414,000
and 422,000; DuckDB had 112,000 in the first of those runs. A lone sender's median wait was 3.4 and 3.2 ms, against 3.4 and 3.6.
My first convoy waited its full time for senders that had gone to another node, and cost a quarter of their rate in the simulated test. It now leaves after 1 ms once no receipt is outstanding.

### Fewer, larger fresh blocks do not pay

| Hold, and beat | Blocks a second | Acknowledgement p99 | Query nodes, µs | All roles, events per CPU-second |
| --- | --- | --- | --- | --- |
| 150 and 50 ms (kept) | 170 | 228 ms | 2.24 | 135,000 |
| 300 and 50 ms | 99 | 375 ms | 2.22 | 140,000 |
| 250 and 100 ms | 114 | 365 ms | 2.12 | 138,000 |

I expected a tenth or more. 4% is within the noise, and is not worth half of the room under the 500 ms limit. I did not try compacting earlier.

Nor did these: huge pages for the heaps (138,000 against 143,000; narrow, 302,000 to 345,000), 200 MB of room for a blob node's garbage (1.22 against 1.25 µs), and emptier string tables in the parser (no change in `BenchmarkShared`).

### Stalls

A thread beside the cluster synced 4 KB every 20 ms. Nearly all its waits over 15 ms came with 20 to 85 MB written meanwhile: three copies of a merged block, each synced whole. Freeing files [can stall a disk too](log-storage.md#the-tail), but hardly showed. On a disk capped at 200 MiB/s:

| Large blobs are synced | Its worst wait | Acknowledgement p99, and worst | Large puts on a fast disk, MB/s |
| --- | --- | --- | --- |
| Whole | 345 ms | 290, 480 ms | 1,150 to 1,440 |
| By 4 MiB, two at a time (df3da61) | 175 ms | 310, 530 ms | 1,330 to 1,540, and once 330 |
| By 1 MiB, one at a time | 80 ms | 260, 340 ms | 1,040 to 1,240 |
| By 0.5 to 4 MiB, as the disk keeps up (6aa4460, kept) | 99 ms | 248, 335 ms | 1,300 to 1,600 |

An acknowledgement waits for two fsyncs in a row, so this probably explains the one p99 of 890 ms at 1M events/s. I did not reproduce that run.

## A third look: one merge, and a leaner blob node

**Problem.** At bc6673b the write path took 4.3 µs an event, and the goal was 0.65 of that. A profile at 400,000 events/s showed what could be avoided: a second merge of nearly
every event; blob nodes finding and clearing pages to cache what nobody reads (19% of their time); 113 collections in 140 s that each emptied their pool of buffers; and CRC-32C over
cold data (6% of blob nodes, 7% of compactors).

Four builds ran in turn, in rotated order, on each of four 8-core virtual machines: the standard load at 300,000 events/s on six cores, 80 s after 70 s of warm-up. No answer was wrong.
The figures are µs an event for ingest, blob, compactor and log together. Machines differ more than builds, so read along a row.

| Machine | bc6673b | With d36f960 and 9f34e10: checksum, direct writes, kept buffers | And 4a75fb4: one merge (kept) | And a hold of 250 ms, on a beat of 100 |
| --- | --: | --: | --: | --: |
| 1 | 4.16 | 3.65 | (4.93, disturbed by another benchmark) | 3.33 |
| 2 | 6.18 | 6.27 | 5.70 | 5.40 |
| 3 | 5.10 | 5.05 | 4.49 | 4.38 |
| 4 | 5.23 | 5.02 | 4.69 | 4.47 |
| Acknowledgement p99, ms | 212 to 236 | 210 to 260 | 214 to 255 | 355 to 390 |

Blob nodes fell by 26 to 33% and compactors by 20 to 24%. **The whole fell by only 8 to 12%, so the goal is missed.** Ingest is half of the cost and did not move. Runs this short
see few of the old second merges.

- **One merge.** A stream that would fill a block of 65,536 rows in 40 s waits for that, and is merged once at full effort. A slower one is merged after 10 s as before, since it needs a second
  merge anyway, and waiting would only leave queries more small blocks. The price: up to four times as many fresh blocks are live, and kept blocks can be a quarter of the size.
  Ingest's sign of a backlog, the mean age of fresh rows, had to allow for the deliberate wait.
- **The checksum** is the same CRC-32C, so no format changed. Folding with VPCLMULQDQ does 8 KiB chunks at 8.1 to 10.0 GB/s from memory, against 4.2 to 4.7 for the standard library,
  and 42 to 44 against 22 from the cache (`BenchmarkChunks`, three runs). `klauspost/crc32` has such code, but has it switched off for this polynomial.
- **Direct writes** are for large objects only. Segments are read while they are written, and mixing the two kinds of I/O in one file is a known source of stale pages.
- **A longer hold** gained another 2 to 5% for 145 ms of every acknowledgement. That is the second time it has lost. It was three constants, and was not committed.

**Wrong guess.** I expected a third off the whole from these, since a trial had shown a third off two roles. Those two were 43% of it.

**What is left** is flat. Ingest: parsing 1.05 µs, zstd 0.37, encoding 0.19, HTTP and sockets 0.45. No line of the parser has over 4% of it. Blob and log nodes are now mostly wake-ups and system
calls, which cost the same at any rate and so shrink as a node gets busier. Not tried: libzstd in place of the Go decoder, and a parser that remembers whole members.

## A fourth look: fewer threads

**Problem.** The write path was still at 0.9 of bc6673b's CPU. A profile with the kernel in it showed 8,800 context switches a second at 200,000 events/s, for 320 batches.
Go wakes a second thread whenever a goroutine becomes ready beside an idle processor, and that thread mostly finds nothing to do. So each message cost several switches.

Four builds ran side by side on the same six busy cores, with their data in memory, once. These are ms of CPU a second, and in brackets the switches.

| | Ingest | Blob | Log |
| --- | --- | --- | --- |
| As it was | 365 (2,200) | 126 (2,100) | 69 (3,000) |
| Raw system calls on sockets, which don't wake the runtime's monitor thread | 354 (2,000) | 122 (2,000) | 62 (2,300) |
| `GOMAXPROCS=1` | 318 (1,100) | 104 (1,200) | 51 (1,900) |
| Both | 331 (1,000) | 104 (1,200) | 48 (1,300) |

Raw calls add nothing to one processor, and were not committed. One processor can't be the rule, so `base/elastic` (6686275) fits their number to the load: more within 100 ms, and fewer after 2 s.
Then four builds of 392dac1 ran side by side on a quiet machine, on six cores each, at 400,000 events/s, three times.

| | Write path, µs an event | Alert p99, ms | Panel p99 | Acknowledgement p99 |
| --- | --- | --- | --- | --- |
| A fixed number of processors | 3.71, 3.94, 3.67 | 47, 37, 47 | 200, 385, 158 | 285, 355, 222 |
| Elastic (kept) | 3.46, 3.63, 3.37 | 55, 42, 63 | 196, 365, 122 | 285, 365, 224 |
| Elastic, and slower to grow | 3.29, 3.59, 3.36 | 49, 34, 60 | 178, 365, 166 | 310, 355, 285 |
| Elastic, and a linger of 250 ms, sent every 100 | 3.27, 3.44, 3.26 | 60, 33, 36 | 204, 335, 134 | 390, 435, 355 |

It saves 7 to 8%. **It is not free:** the median alert takes 0.3 ms longer, and over the nine elastic runs the alerts' p99 averaged 48 ms against 43. A read can now wait behind an fsync until the runtime takes the processor back.
The longer linger gains 4% for about 100 ms of the acknowledgements' p99, and loses for the third time.

**The result** with [the parser's changes](event-parser.md#three-more-tries) is [0.73 to 0.76 of bc6673b](runs/benchmarks.md#the-write-path). **The goal of 0.65 is missed.** What is left, in µs an event:

| | | Of which |
| --- | --- | --- |
| Ingest | 1.6 | reading members 0.35, zstd 0.3, dictionaries 0.2, encoding 0.15; HTTP, sockets and the scheduler 0.4 |
| Compactor | 0.65 | merging 0.5, in which no function has a tenth |
| Blob | 0.55 | two thirds in the kernel: sockets, the page cache, fsync and wake-ups |
| Log | 0.43 | two thirds in the kernel, nearly all of it wake-ups and sockets |

The shares are from profiles on another machine, scaled. With small batches, two fifths of ingest is spent outside building blocks, in `net/http`, sockets and the scheduler. With wide events, reading members and their dictionaries are nearly half of it, and zstd a fifth.

**Wrong guesses.** I took the parser for bound by its instructions and zstd for slow because it is in Go, and planned on 0.6 µs from the two. They gave about 0.1.

**What could still reach 0.65** is a trade that we have not wanted: the longer linger, or kept blocks that are not sorted by time, so that a merge only joins its inputs. The second was not built, since the edges of every window rely on that order.
