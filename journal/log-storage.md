# The shared write-ahead log

**Problem.** Thousands of logs must share one fsync. Readers need each untrimmed record with its verdict, and one log may hold millions. Trims come every few
seconds, while a machine's snapshot may be megabytes. And one cold log must not pin every old file.

**Options**, by argument.

1. *A file per log.* An fsync per log, so no.
2. *A key-value store underneath*, as LogDevice has. Its compaction would copy short-lived records several times, and we could not run it on a fake disk from a seed, or
   pin its damage on one shard.
3. *Snapshot at each trim, and recompute verdicts on reading.* Snapshots would cost by the number of trims, and a read would need an old state.
4. *One log of records, rewritten in passes.* Chosen. Entries stay in memory until they are trimmed, which most are within seconds. Those that pile up are written once more,
   with their verdicts, as chunks, and memory keeps 40 bytes for each 256 KiB. A pass copies what is live and takes the snapshots. It starts only when
   garbage outweighs what is live, so its cost is in proportion to the bytes written.

**Torn or damaged?** A bad batch with a later header is damaged, and one without is torn. That leaves the last batch of a quiet node, where a flipped bit would
pass for a torn write. So after each fsync we write an empty header behind the batch, unsynced. `TestEveryFlippedBitIsReportedOrHarmless` flips every bit of a small log.
A power cut can lose that receipt; damage to that batch then counts as a rollback.

## When to write

All figures are from `bench/logbench`, with every process on six cores of a virtual machine that was heavily shared (load average 500 to 1,100 on 32 cores), at raised
priority. They are noisy, and CPU time was inflated too. Each cell lists all the runs that I made of it.

The benchmark's peak hid the real cost. At the standard load's rate, 1,500 appends a second on 3 nodes and 64 logs, the nodes burnt 1.3 cores, nearly all of it in system calls
and wake-ups: two fsyncs for each append.

| Rule | Appends per CPU-second | Median wait |
| --- | --- | --- |
| Write whenever the disk is free (3ca12ec) | 1,126; 1,103 | 2.4; 2.3 ms |
| Past 500 flushes a second, put off *everything* for 0.5 ms (f5c3f78) | 1,116; 1,228 | 3.6; 3.2 ms |
| Put off only writes, to one each 2 ms or 16 KiB | 1,169; 1,255 | 4.7; 5.1 ms |
| The same, 5 ms (3d43195, kept) | 1,742; 1,809; 1,977 | 8.2; 8.3; 8.9 ms |
| The same, 10 ms | 2,195; 2,328 | 13.0; 13.7 ms |

I landed the second rule because it looked a quarter better at the peak. It did nothing at the rate that matters, and it delayed queries' questions too. An acknowledgement
may take 500 ms, so 5 ms is cheap; 10 ms would save more, but also slows every caller that appends one record after another.

## Against the targets

Five nodes, 16,384 logs, three replicas, 300-byte records by Zipf's law, trims running. The nodes and the generator shared six cores with other work, at ordinary
priority. The machine is a hash chain, so a shard's own `Apply` comes on top. Two runs of the final code, and the worst that I saw from the first commit on:

| | Target | Two runs | Worst earlier |
| --- | --- | --- | --- |
| Appends per CPU-second at the peak (107,000 and 120,000 a second) | 20,000 | 31,003; 34,179 | 18,886 |
| p99 at half of the peak, in median bare fsyncs (0.39 ms) | 20 | **131; 82: missed** (51; 32 ms) | 259 |
| Idle CPU of the busiest node | 5% | 2.4%; 2.4% | 8.8%, in the seconds after a first start |
| Idle memory | 500 MB | 195; 197 MB | |
| All logs take appends after SIGKILL of a node | 3 s | 0.25; 0.25 s | 0.58 s |
| The same after SIGSTOP | | 2.0; 2.8 s | 2.9 s |
| The same after SIGKILL of all nodes | | 3.1; 3.3 s | 6.7 s |
| `Committed` on 8,192 logs at once, median | | 61; 46 ms | 118 ms |

**The miss.** Half of the peak does not take half of the CPU, since batches shrink: the nodes still used 3.2 to 3.5 of the six cores, beside the generator and strangers. I believe that
much of the tail is waiting for a core, but I had no quiet machine to show it, and no run at any rate got under 20 (the best was 21). A bare fsync's own p99 was five times its median.
The 5 ms rule also works against this target whenever the load is too light to gather 16 KiB sooner.

**On a quiet machine, that belief did not hold.** 32 cores to itself, `logbench -duration 6s -parts peak,latency`, three runs of each commit in turn:

| | Before the 5 ms rule (`f079eb9`) | `aa6636e` |
| --- | --- | --- |
| Peak, appends a second | 108,924; 102,573; 108,108 | 224,924; 253,508; 233,575 |
| Per CPU-second at the peak | 14,754; 14,658; 15,129 | 27,455; 30,276; 28,212 |
| Per CPU-second at half of it | 6,089; 5,472; 6,045 | 12,764; 14,848; 14,129 |
| p50 at half of the peak, ms | 3.4; 2.3; 3.0 | 4.9; 4.4; 4.9 |
| p99, ms | 19; 11; 14 | 56; 151; 124 |
| p99 in median bare fsyncs (0.17 to 0.28 ms) | 109; 45; 55 | **200; 552; 569: missed** |

The peak has doubled, so the two columns' waits are at different rates. Twenty fsyncs here are 4 to 6 ms, about our median. The tail's causes were found [later](#the-tail). The two worst runs had a reclaim pass
in the timed part and the third had none, and the virtual cores waited 3 to 12 s in all for the host's (under 0.3 s for the older commit). The peak parts, which began within a second of the first start,
also counted 631 to 1,594 elections, and the later parts none; I did not check that they were all handovers.

One log of two million records was read at about 650,000 a second, with no node above 53 MB. After the whole benchmark and a restart, the same part ended with a node at 462 MB;
I have not looked into that. With everything on one core, ten seconds at the peak (24,000 a second) caused no election.

## The tail

**Still missed: 61 to 91 bare fsyncs, from 107 to 138.** All figures here are from one 8-core virtual machine with five nodes and the generator on it, and one ext4 disk. Its host was shared: the
same run could differ twofold. I logged every hold of a node's lock over 2 ms and every write over 3 ms, and then took one suspect away at a time.

| Suspect | Evidence | Verdict |
| --- | --- | --- |
| Five writers on one disk | Alone, five threads that each append 25 KB and sync take 0.58 ms (p99 1.3): nearly three bare fsyncs. An entry often waits out one at a follower before its own. | 5 to 12 of the 20 are gone before any code runs |
| Waiting for a core | The same writes inside the nodes took 1.1 ms (p99 8). The lock was held for 2 to 6 ms over inputs that usually take microseconds. Some thread was waiting for a core for 2.8 s of a run with 4 s of load. | **The largest.** 45 threads woke each other for one append at a time |
| Garbage collection | At 65,000 a second, p99 14.0 ms, and 5.2 with none in any process. With two threads a node, 6.0 and 4.6. | **Real**, mostly because a collection takes every idle thread |
| Removing files | Removing 256 MB stopped another file's fsync for 34 ms; the file system discards as it frees. In steps of 2 MiB the worst was 2.4 ms. A pass also removed its files in the commit path, and added 1 MiB to each batch. | **Real**, and fits the two runs above that had a pass |
| The 16 KiB rule | At 2 KB: half as many fsyncs again, and p99 9.8 and 9.5 ms against 6.1 and 7.6. | Innocent at this rate |
| Handovers | The "elections" came 5 s after a first start, in whichever part was running. | The benchmark now waits for them |

So (d95e438) a log node runs two to four threads, a pass starts at 64 KiB a batch, and `disk` frees any large file in steps. The generator also got half the threads and fewer collections, so part of the
gain below is the measurement's. `logbench -parts peak,latency -duration 8s`, three runs of each in turn; none had a pass:

| | Before | d95e438 |
| --- | --- | --- |
| Peak, thousands a second | 104, 133, 131 | 120, 143, 139 |
| Per CPU-second at the peak | 28,006; 31,185; 30,130 | 32,782; 34,406; 32,442 |
| p99 at half of it, ms | 32, 26, 25 | 16, 19, 15 |
| In bare fsyncs (0.18 to 0.25 ms) | 129, 107, 138 | **68, 91, 61** |

Idle was 3.0% of a core, and all logs took appends 0.18 s after a kill and 2.1 s after a pause. The best that I saw in any setting, with no collector at all, was 29. So I doubt that 20 can be had with five nodes on one
disk and a few cores: half of a peak that is bound by CPU still takes nearly all the peak's CPU.

**The host is a cause too.** Later, d95e438 gave 265 fsyncs in a run from which the host stole 36 CPU-seconds, and 104 with 10 stolen. With the linger of 090a738 it was 175 with 34 stolen and 82 with 1.4, and 174 and 235 in
two runs where I did not count. On six cores of a shared Intel machine the two commits gave 53 and 68, and 67 and 68.

**What did not pay.** One thread a node is the cheapest (22,000 per CPU-second at half load, against 19,000), but its p99 was 19 and 22 ms, since an fsync stops the node until the runtime notices. Letting the heap grow
fourfold made p99 worse (25 and 19 ms, at a higher peak). Writing zeros ahead, so that an fsync changes no metadata, takes the bare case from 0.58 to 0.36 ms, but moved p99 only from 12.0 to 11.2 and doubles the bytes.

**Later.** Snapshots were taken, and chunks read, while the node did nothing else. [That has changed](log-slow-nodes.md), and that page has the p99 with a rewrite in the run.
