# On real machines

These are past runs, as they were reported then. Commits between bc6673b and 8f3940e can't be checked out. [Performance and sizing](../../docs/performance.md) has the current figures.

**The target, every limit at 40M events/s on 512 cores, is missed.** On 1,020 cores all 40M events a second were saved and no answer was wrong, but alerts and panels missed their limits.
The highest rate that held every limit on waits is **3.3M events/s on 66 cores**. The highest for each core is 61,000, on 18 cores, and the target needs 78,000.

The standard load, on 4 January 2027. Virtual machines of 6 cores (4 in the 64-core runs), with 4 GiB a core, on a tunnelled network. Each ran a blob, an ingest, a query and a compactor node, and some a log node.
Generators had machines of their own. Each row is one run, with five minutes of warm-up and then 150 s measured (300 s at 40M). Waits are p99 in ms, for all tenants / for the ten largest, and **bold** is over the limit.

**Windows were thin.** Alerts' windows were full, but panels' held only 15 to 22% of their events, since each run began with a few seconds' worth of history. So no row is the headline run that the target asks for.

| Cores | Events/s | A core | Commit | Alerts (100) | Panels to 1 h (250) | Ack (500) | Events per CPU-s | Machines' CPU: median, most | Most stolen | Peak memory | Limits missed, of 9 |
| --: | --: | --: | --- | --- | --- | --: | --: | --- | --: | --: | --: |
| 18 | 900k | 50k | 2ac056d | 95 / **134** | 98 / 116 | 244 | 122k | 57, 60% | 1% | 25 GB | 1 |
| 18 | 1.1M | 61k | 2ac056d | 65 / 83 | 110 / 164 | 244 | 157k | 57, 65% | 13% | 26 GB | **none** |
| 66 | 3.3M | 50k | 2ac056d | 52 / 86 | 81 / 112 | 230 | 153k | 49, 53% | 11% | 89 GB | **none** |
| 252 | 10M | 40k | 2ac056d | 63 / **138** | 102 / **300** | 230 | 134k | 46, 60% | 19% | 308 GB | 2 |
| 1,020 | 40M, with faults | 39k | c98cad7 | **202** / **9,400** | **465** / **21,200** | 325 | 117k | 47 to 66% | 40% | 1.5 TB | 5 |

Two earlier runs on 64 cores failed, and led to mends. At 3M events/s (09522e0) one stall of 8 to 13 s cost three limits. **At 5M (ee97d77), the target's rate for each core, the cluster collapsed** and answered about 3% of queries. That rate was not run again.

No answer in the table's runs was wrong: all were checked for freshness, 397 to 2,150 a run were recomputed, and every tenant's total matched.
Events per CPU-second and memory count our processes. The machines' CPU is their kernels' count, with the tunnel, and with the time that the hypervisor stole.

![Alert p99 against events a second for each core](scaling.svg)

- **Rate per core.** The goal is 80% at the largest size of that at 16 cores, within every limit, and it is **missed**: neither 252 nor 1,020 cores held every limit at 65% of it. At 66 cores it is 82%.
- **Like runs differ.** 900k missed on one set of machines while 1.1M held on another, with other seeds. Read each rate that held as one success near the edge.
- **Levels.** Log length and live blocks passed as level, though blocks rose by 10 to 18%. **Memory did not,** except at 1.1M: it rose by 23 to 46%. Caches were still filling toward their budgets, but no run was long enough to show it stop.
  Uncollected blobs were level at 40M, and the other runs were too short to say.

## 40 million events a second

3,000 tenants on 16,384 shards, on 170 machines, 32 of them with a log node. It began with 100M rows of history and ended with 24 billion, in 2.15 TB of blobs. A machine with a log node was destroyed 150 s into the measured time, and at 220 s the median tenant sent 50 times its events.

| | Limit | All tenants | The ten largest |
| --- | --- | --- | --- |
| Wrong, lost, doubled or stale | 0 | 0, of 4.2M answers | 0 |
| Acknowledgement p99 | 500 ms | 325 ms | 234 ms |
| Alert p99 | 100 ms | **202 ms** | **9.4 s** |
| Alert p99.9 | 1 s | 810 ms | **refused** |
| Panels to 1 h, p99 | 250 ms | **465 ms** | **21 s** |
| Longer panels, p99 | 2 s | 510 ms | **21 s** |
| First-time queries, p50 and p99 | 1 s, 10 s | 62 ms, 2.0 s | 460 ms, 4.4 s |
| Answered | 99.9% | 99.95% | **99.35%** |
| The lost machine | Back in 10 s | Panels at once. **Alerts missed before it and after.** | |
| The burst | Others' p99 at most doubles | Withdrawn: the benchmark counted the aftermath as calm. Panels took **13.8 s** during it | |

The waits of many seconds began when the largest tenants passed 100M rows, and all their panels turned to `approx_*` at once. That was also when the burst began, so the run does not show what the burst alone costs.
Their new views held up their alerts. 15c94f4 mends one cause of that, but has not been run at this size.

An event cost 8.5 µs in our processes: query 3.2, ingest 2.8, blob 1.3, compactor 0.8 and log 0.4. One reading from outside the machines had their CPU at 66% (median) and 85% (busiest), and their memory at 34% and 58%.
About 4% of all time was stolen, and 8 to 14 machines at a time lost over 15%.

## One tenant at 2M events a second

One run of 2ac056d on 66 cores, with 32 partitions, reaching 900M rows. The machines were 23% busy (median), and 41% at most. Every request was answered, and nothing was wrong (24 answers were recomputed).
Acknowledgements had a p99 of 236 ms and panels 122 ms, but **alerts 166 ms**. The slowest were top users by bytes. Panels' windows were 10% full, and there were no deletes or first-time queries.

## 1,500 query nodes

Under a light load, every limit on waits held, with alerts at 67 ms. [Large fleets](scale.md#with-more-cores) has the run.

## Thirty minutes over 2 billion rows

**This is of 37b6d10, before views and lazy erasure, and has not been repeated.** 1M events/s on 20 machines of 3 cores, as few as had the disk. One run, from 2.1 billion rows of history over two hours to 3.7 billion rows. `partition_rate` was 400,000, so that filling it in at 7.8M events/s
would not split the datasets far beyond their usual widths. No answer was wrong (96 were recomputed), and 99.99% were answered. **Three limits were missed.**

| p99, all / ten largest | Alerts | Panels to 1 h | Longer panels | First-time | Ack |
| --- | --- | --- | --- | --- | --- |
| Limit | 100 ms | 250 ms | 2 s | 10 s | 500 ms |
| 60 cores | **218** / **275** ms | **350** / **550** ms | 340 / 520 ms | 6.6 / **13.4** s | 340 / 335 ms |
| Its first five minutes | 53 / 80 ms | 158 / **255** ms | 164 / 325 ms | 3.6 / 3.6 s | 232 / 236 ms |
| Earlier code (585e253), 96 cores | **184** / **600** ms | **3.2** / **5.4** s | **4.1** / **8.6** s | 5.9 / **11** s | 228 / 230 ms |

From the seventh minute on, one machine or another had 28 to 54% of its time stolen, and alerts missed in every minute. But the work grew too: between the first minutes and the last, query nodes went from 4 to 6.5 µs an event
(they cost 20 in the earlier run), and compactors from 1.2 to 2.7. The whole did 67,000 events per CPU-second, against 34,000. Log length and uncollected blobs were level. Between the first third and the last, memory rose from 91 to 96 GB,
and live blocks from 8,400 to 10,600.

## What stops more

- **CPU.** The machines are half busy at 40,000 to 60,000 events/s a core, and the tails go soon after. A third of a saturated machine's time was the tunnel's.
- **The largest tenants,** which grow with the load. They are the only ones that miss at 10M. Building a large tenant's new views takes tens of seconds.
- **The slowest machine.** In these runs shards left it, but its log node stayed. Since then [sequencers](../../docs/internals/log.md#slow-nodes), [blob clients and forwarded batches](../slow-peers.md) leave it too, which has not been tried on real machines. Outside clients go on sending it their share of requests.

[The journal](../real-machines.md) has the evidence.

## Earlier code

At 37b6d10, before [views](../views.md), on like machines. This page at bc6673b has all of those runs, and older ones.

| Cores | Events/s | A core | Alerts | Panels to 1 h | Events per CPU-s | |
| --: | --: | --: | --- | --- | --: | --- |
| 16 | 700k | 44k | 64 / 75 | 162 / 212 | 125k | The most that held |
| 64 | 2.9M | 45k | 68 / 80 | 99 / 246 | 130k | The most that held |
| 256 | 9.6M | 38k | 86 / **200** | 124 / **340** | 121k | |
