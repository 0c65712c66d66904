# At full size, after fe104f07

**The question.** With the fixes for LIM1 and LIM2, do 512 cores still collapse at 40M events/s, with one log node paused on the way, and where does their time go? The question names the size, so no smaller cluster answers it. The run was repeated during the speed work and after it.

**The answer. The target is not met, and the cluster can still collapse.** How much time is stolen from the machines decides more than the build does.

- On the same machines, one after the other, the speed work took an event from **8.0 µs to 7.1,** against a bar of 6, and alerts' p99 from 740 ms to 300, against a limit of 100.
- With 3% stolen, the build before the speed work nearly held: it took 7.2 µs, and alerts' p99 was 130 ms. The final build had no such machines.
- With 12% stolen, a nearly final build [collapsed](#how-b-collapsed) after 190 s.

Nothing was wrong, lost or doubled. Every position and every tenant's total was checked, and 2,357 to 3,663 answers of each run were recomputed.

## The table

10 and 11 January 2027, on 64 virtual machines of 8 cores in three zones, with `plan`'s defaults and a tunnelled network. Each column is **one run of 270 s, with thin windows:** alerts' were at most 64% full, and panels' 9%. A disk had 24 GB free, which would not last ten minutes. One log node was paused from 200 to 215 s.
**Only D and C share their machines** and their seed, and C ran first. Figures are for seconds 120 to 270, but B's costs, stages and cores are for 120 to 180. Two of B's 40 generators and two of its samplers did not start. [The earlier page](where-the-time-goes.md#how-the-limit-was-counted) says how the limit was counted.

| | The limit | A | D | C | B |
| --- | --: | --: | --: | --: | --: |
| Build | | 8d5259aa, before | 8d5259aa, before | 4937398f, after | c180076c, during |
| Time stolen from hosts, %: the mean and the worst | | 2.6, 17 | 7.7, 49 | 7.7, 44 | 11.5, 59 |
| Events saved a second | 120M | 40.0M | 40.0M | 40.0M | **33.7M of 38M** |
| *CPU for an event, µs* | | | | | |
| All work of the machines | 2.2 | 7.19 | 7.99 | 7.13 | 9.01 |
| Query nodes | 0.10 | 1.65 | 2.01 | 1.74 | 3.20 |
| Ingest nodes | 0.62 | 1.60 | 1.69 | 1.49 | 1.74 |
| Blob nodes | | 0.69 | 0.85 | 0.71 | 0.91 |
| Compactors | 0.30 | 0.67 | 0.75 | 0.51 | 0.56 |
| Log nodes | | 0.34 | 0.38 | 0.36 | 0.33 |
| Retention workers | | 0.08 | 0.09 | 0.07 | 0.07 |
| The tunnel, and the kernel's threads | 1.2 | 2.38 | 2.57 | 2.64 | 2.62 |
| *Bytes for an event* | | | | | |
| Sent by hosts | 112 | 152 | 165 | 163 | 233 |
| Written to disk | 164 | 230 | 235 | 185 | 188 |
| Read from disk | 0 | 83 | 96 | 45 | 85 |
| *Phases, seconds: half of the generators, 90% and the last* | | | | | |
| Creating tenants | | 5.3, 5.4, 5.5 | 5.5, 5.7, 6.2 | 8.1, 8.1, 8.9 | 6.1, 7.3, 7.4 |
| Filling in 40M rows | 0.3 | 0.65, 0.70, 0.77 | 1.2, 1.3, 1.4 | 0.77, 0.82, 1.6 | 2.2, 3.5, 3.8 |
| Warming up, until their limits held for 30 s | | 126, 176, 266 | never | never | never |
| *Requests, ms: the typical one and the slowest 1%* | | | | | |
| Acknowledgement | 6 | 265, **540** | 325, **1,180** | 236, **580** | 1,600, **refused** |
| Alert | 6 | 18, **130** | 36, **740** | 27, **300** | 1,960, **refused** |
| Panel up to an hour | 6 | 26, 204 | 51, **1,820** | 37, **430** | 3,900, **refused** |
| Longer panel | 6 | 26, 204 | 51, 1,820 | 37, 435 | 3,900, **refused** |
| First-time query | | 35, 440 | 75, 2,080 | 50, 760 | 4,450, **refused** |
| The ten largest tenants' p99: alerts; panels | | **315; 430** | **refused** | **1,880; 7,600** | **refused** |
| Answered, % | | 100.00 | **99.90** | 99.99 | **62** |
| Queries that failed, the warm-up included | | 299 | 3,157 | 556 | Over a third |
| First showings within 250 ms in the warm-up, % | | 91 | 81 | 87 | 44 |
| Memory's rise over the run, % | | **34** | **39** | **23** | **27** |
| Peak memory, GB | | 849 | 906 | 1,050 | 1,270 |
| *Where the mean batch was, ms* | | | | | |
| Lingering, or waiting for the batch that saves its block | | 216 | 283 | 193 | 426 |
| Putting the block | 2 | 12 | 15 | 8 | 20 |
| Calling the log | 4 | 11 | 16 | 14 | 46 |
| *Where the mean query was, ms* | | | | | |
| Waiting for the log's position, and a snapshot there | 4 | 13 | 36 | 28 | 187 |
| Waiting for a view, or for its turn to scan without one | | 3 | 31 | 7 | 121 |
| In a scan, waiting for its next block | | 4 | 18 | 8 | 80 |
| Waiting for a processor | | 2 | 6 | 2 | 134 |
| *Hosts' time, %: half of them, 90% and the last* | | | | | |
| Cores working | | 56, 63, 70 | 63, 72, 78 | 56, 64, 72 | 70, 79, 84 |
| Of which in system calls and faults, the median | | 21 | 23 | 22 | 24 |
| Disks at work | | 29, 35, 40 | 35, 56, 69 | 30, 45, 56 | 40, 51, 60 |
| Some thread waiting for a core | | 25, 34, 45 | 40, 53, 64 | 31, 42, 52 | 55, 64, 67 |

Processes' times add up to as much as 6% more than the machines', which the kernel counts by ticks. No run was back within its limits 10 s after the pause, since none held them for long before it. A's panels were back in 3 s.

**Why the last were last.** In C, the median host had 0.7% of its queries take over 250 ms. The two worst had 100% and 42%, and had 44% and 39% of their time stolen. The next four were the fullest, at 66 to 72%. Most of C's failed queries came in the 25 s after second 96, when the worst host's log node was 370 ms late. In A the worst host had the busiest query node, at twice the median.

## Messages

In C, 61,000 batches a second became 15,100 blocks and 19,000 records of the log. Blob nodes answered 53,000 calls a second: 26,000 reads, 19,000 puts, and 8,000 for upkeep. So a block's three copies take 1.3 calls, since the blocks of a tick share theirs. Query nodes made nearly all of the reads, for 58 bytes an event. **No kind of call was removed.**

## What stands in the way

| | Kind | Measurement | What it would take |
| --- | --- | --- | --- |
| 1 | Tail | A host that loses 40% of its time serves every query late, and one of 64 always does. That alone is over 1% of the queries | A warm standby for each view, which would about double query nodes' cost. A cold one is what collapses B |
| 2 | Waiting | Most of a query's time is its question to the log. TCP's round trip had a median of 4.6 ms and a p90 of 14 on one host of A, and a read waits for the slower of two | Asking both witnesses at once, or keeping the log's packets from queueing behind blobs. Neither was tried |
| 3 | Busy | The tunnel takes 2.6 µs, which is over a third of all. The bar of 6 leaves the processes 3.4, and they take 4.9 | Fewer bytes, of which 112 of 163 are the three copies of a fresh and a merged block |
| 4 | Busy | Ingest takes 1.5 µs against 0.62 for its bare loops, and query nodes 1.7. Both profiles are flat: see [the write path](../write-path-trimmed.md) and [query nodes](../cheap-reads.md) | Many gains of a few percent |
| 5 | Waiting | A batch lingers for 190 ms, which leaves a slow host little of its 500 | A shorter tick, for more blocks |

## How B collapsed

| Seconds of the load | 0 to 20 | 40 to 70 | 100 to 130 | 160 to 190 | 190 to 220 |
| --- | --: | --: | --: | --: | --: |
| Queries answered a second | 4,800 | 6,300 | 6,100 | 5,800 | 2,700 |
| Shards that query nodes follow (A: 5,700 to 6,300) | 5,500 | 7,000 | 7,400 | 8,500 | 13,400 |
| Views (A: 361,000 at the end) | 55,000 | 172,000 | 409,000 | 513,000 | 551,000 |
| Bytes that query nodes fetched, GB/s | 1.5 | 3.5 | 4.1 | 5.1 | 5.6 |
| Hedged queries a second (A: at most 29) | 67 | 241 | 194 | 389 | 1,100 |
| Shards that a query's node gave up, a second | 9 | 36 | 56 | 168 | 5,100 |

It began to fail at 185 s, before the log node was paused, when the median host sent about 170 MB/s. By the end a third of the events were saved. This is [R's collapse](where-the-time-goes.md#how-r-collapsed) again, on machines as robbed as R's, so the fix for LIM1 did not close it. No older build ran on B's machines. These loops showed, and none has been mended:

- **A stall of seconds takes a query node out for minutes.** Seven nodes called themselves slow, mostly for about 12 s. Each then warmed for 100 to 250 s, since a warm-up is paced and takes one dataset at a time. Meanwhile it served nothing, and both it and its stand-ins kept the views. About a tenth of the query nodes were out all the time.
- **A hedge against a silent node has no budget,** and a node that is out or shunned has its shards' views built elsewhere. That gave half as many views again as in A, and twice the fetches.
- **Ingest refused 1.1 million batches as a surge,** though no tenant's rate changed, because rules were late and the tenants were new.

## One large tenant

**The question.** How large should a group of shards be, so that one tenant of several million events a second fills no host while others idle? On one machine all nodes share the cores and bytes cost nothing, so it can't say. Twelve hosts are what the earlier run had.

Three clusters of twelve hosts ran `--whale --rate 3M --history 10M --warmup 90s --duration 130s` at the same time, with 00a496cb and a throwaway patch for the size. One generator can't send 4.7M. These are one run each, and **their answers were not checked.**

| Shards in a group | 8, as it is | 2 | 1 |
| --- | --: | --: | --: |
| Query nodes with over 0.2 cores | 7 | 12 | 12 |
| The busiest one's cores, and all together | 2.6, 11.9 | 1.7, 12.7 | 1.7, 13.5 |
| Bytes sent for an event | 184 | 163 | 148 |
| Views | 4,000 | 14,900 | 29,800 |
| Queries that failed, of about 3,250 | 1 | 141 | 120 |
| Alerts' p99 in the median period of 10 s, ms | 168 | 142 | 156 |
| Panels' p99 in the best period, ms | 335 | 445 | 420 |

Smaller groups spread the tenant, but gained no wait and failed more queries, so **the size stays.** No host was over 55% busy. Over half of query nodes' time went on views' steps, and 14% on approximate distinct counts. Giving a dataset's groups distinct nodes would take the busiest to about 1.5 cores without more views. That was not built. The trial came before [the new cold start](../cold-start.md).

## To repeat it

[The earlier page](where-the-time-goes.md#to-repeat-it) has the commands. These runs had `--warmup 120s --duration 150s --disturb mark@80s`, and the seeds 9041 for A, 9042 for B and 9043 for C and D. Each began 25 s into a minute, so the alerts' rush fell at the same seconds.

## What I got wrong

- After A, I took the collapse for cured. It had only had better machines.
- After B and C, I took the speed work for a loss, until D ran on C's machines. **Compare builds only on the same machines, and read the stolen time first.**
- I expected the large tenant's waits to come from its uneven spread.
