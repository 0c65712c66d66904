# Benchmarks

These are past runs, as they were reported then. Commits between bc6673b and 8f3940e can't be checked out. [Performance and sizing](../../docs/performance.md) has the current figures.

[bench/README.md](../../bench/README.md) describes the loads and their limits. The baseline is 2631253. Each section names the commit that it measured, and **several are from before [views](../views.md)**.
Unless it says otherwise, a run had new data, three fsynced copies, and each role as its own process. None had a wrong answer, or a lost or doubled event.

Alerts cover five minutes and reach their full size only then, so most runs of the standard load warm up that long. Shorter ones flatter. Panels cover up to an hour, and **only the runs under [full windows](#full-windows-and-longer-history) filled them**.

## What the bug fixes cost

```sh
go run ./bench/standard --binary SHARDLOG --rate 400k --warmup 45s --duration 40s --history 10M --seed 7 --cores 0-5 --gen-cores 10-15 --check-for 4s
```

Three runs of each commit in turn, on a 32-core machine that ran nothing else, each with its own commit's benchmark. The windows were thin: 20 to 23% full for alerts, and 4% for panels. The second table has later fixes, and those between and after the two were not measured.

| | 8f3940e, before the fixes | 247c09f |
| --- | --- | --- |
| CPU-seconds of the whole run, generator included | 406, 375, 376 | 382, 396, 379 |
| Acknowledgement p99, ms | 232, 224, 220 | 226, 234, 224 |
| Alert p99, ms | 65, 52, 53 | 60, 61, 57 |
| Short panel p99, ms (limit 250) | 87, 134, 58 | 122, **385**, 154 |
| Levels held, of 4 | 4, 3, 2 | 2, 3, 3 |

Processor time, writes and alerts show no cost beyond the spread of the runs. Short panels may be slower: one run missed their limit, and why is not known. The levels missed were memory and the log's length, in runs too short for either to settle.

| | c1f1f1e | 8ed9953 |
| --- | --- | --- |
| CPU-seconds of the whole run, generator included | 378, 344, 386 | 342, 344, 336 |
| Acknowledgement p99, ms | 224, 220, 224 | 218, 222, 220 |
| Alert p99, ms | 50, 43, 55 | 54, 56, 56 |
| Short panel p99, ms (limit 250) | 89, 71, 112 | 102, 138, 59 |
| Levels held, of 4 | 1, 3, 2 | 2, 3, 2 |

All six runs held all nine limits. Processor time and writes show no cost, and alerts may be a few milliseconds slower. What exact arithmetic costs the formulas that need it is in [the journal](../bugs/README.md), under NF2 and RM2.

## 16e9b80 against earlier builds

### bc6673b, at 1M events/s on 10 cores

```sh
go run ./bench/standard --binary SHARDLOG --rate 1M --warmup 5m --duration 60s --cores 0-9 --gen-cores 10-15 --check-for 4s
```

Three alternating runs of each, in order, on an AMD EPYC virtual machine that ran nothing else. Each had a new seed and 60M rows of history, and 16e9b80's generator and oracle drove both builds.
Alerts' windows were full, and panels' 16 to 19% full. In brackets: the ten largest tenants.

| | bc6673b | 16e9b80 |
| --- | --- | --- |
| Alert p99, ms (limit 100) | 43 (66), 37 (72), 52 (80) | 79 (**112**), 29 (46), 45 (67) |
| Alert p99.9, ms (1,000) | 132 (158), 92 (126), 102 (104) | 150 (152), 63 (128), 114 (150) |
| Panel p99, ms (250) | 250 (**365**), 154 (242), 136 (**295**) | 80 (**315**), 59 (78), 76 (102) |
| Long panel p99, ms (2,000) | 204 (405), 148 (242), 110 (222) | 94 (320), 45 (78), 74 (98) |
| First-time p99, s (10) | 0.73, 0.66, 0.47 | 1.1, 0.70, 1.8 |
| Acknowledgement p99, ms (500) | 305 (315), 214 (220), 226 (240) | 246 (250), 246 (250), 280 (290) |
| Limits held, of 9 | **8**, 9, **8** | **7**, 9, 9 |
| Events per CPU-second | 136k, 140k, 128k | 188k, 174k, 161k |
| Cores busy | 7.4, 7.2, 7.8 | 5.3, 5.7, 6.2 |
| µs an event: query nodes | 2.98, 3.21, 3.11 | 2.10, 2.39, 2.51 |
| ingest nodes | 1.71, 1.62, 1.80 | 1.43, 1.50, 1.69 |
| blob nodes | 1.30, 1.05, 1.20 | 0.67, 0.67, 0.72 |
| compactor | 0.99, 0.89, 1.29 | 0.69, 0.72, 0.78 |
| log nodes | 0.37, 0.37, 0.39 | 0.40, 0.42, 0.47 |
| Peak memory, GB | 29.4, 29.7, 29.8 | 25.9, 27.3, 25.2 |
| Memory's rise in the minute (level) | **12%, 12%, 21%** | **20%, 18%, 14%** |
| Live blocks (level in all six) | 7,000, 7,200, 7,300 | 12,200, 11,900, 10,800 |

The medians give 1.29 times the events for the same CPU, and the pairs 1.39, 1.25 and 1.26. Query nodes take 0.77 of the CPU. Log nodes cost more than before, there are more live blocks, and first-time queries' p99, which is the slowest of about 75, was longer in every pair.

**The goal of every limit for five minutes with full windows is not shown.** 16e9b80's first run missed two limits for the ten largest tenants, and I don't know why. Memory was not level in any run, and a minute is too short to judge the log's length or uncollected blobs.

### The baseline, in short runs at 400,000 events/s on 6 cores

```sh
go run ./bench/standard --binary SHARDLOG --rate 400k --warmup 45s --duration 40s --history 10M --cores 0-5 --gen-cores 10-15 --check-for 4s
```

Three alternating runs of each, made in the same way. **Windows were thin:** 20 to 23% full for alerts, and 3 to 5% for panels. That flatters the baseline, which [refused queries](#three-builds-at-400000-eventss-on-6-cores) at this rate after five minutes of warm-up.

| | Baseline | 16e9b80 |
| --- | --- | --- |
| Alert p99, ms (limit 100) | 85 (**130**), **102 (255)**, **118 (134)** | 54 (64), 53 (60), 50 (63) |
| Panel p99, ms (250) | **340 (490), 700 (980), 560 (580)** | 85 (110), 66 (120), 58 (60) |
| Long panel p99, ms (2,000) | 340 (610), 1,260 (1,480), 680 (900) | 236 (240), 275 (280), 124 (128) |
| First-time p99, ms (10,000) | 106, 48, 33 | 31, 510, 156 |
| Acknowledgement p99, ms (500) | 182 (180), 178 (176), 184 (184) | 214 (218), 216 (222), 216 (222) |
| Limits held, of 9 | **7, 7, 7** | 9, 9, 9 |
| Levels held, of 4 | **3, 3, 3** | **2, 2**, 4 |
| Events per CPU-second | 112k, 107k, 115k | 179k, 185k, 180k |
| µs an event: query nodes | 1.91, 2.74, 2.18 | 2.00, 1.83, 2.01 |
| ingest nodes | 2.56, 2.75, 2.69 | 1.67, 1.69, 1.67 |
| blob nodes | 1.78, 1.38, 1.33 | 0.64, 0.65, 0.63 |
| compactor | 1.48, 1.23, 1.26 | 0.67, 0.66, 0.65 |
| log nodes | 1.06, 1.14, 1.13 | 0.56, 0.52, 0.54 |
| Peak memory, GB | 6.7, 7.8, 6.8 | 5.2, 5.2, 5.2 |

The medians give 1.60 times the events for the same CPU. Nearly all of that is the write path: with windows this thin, query nodes cost about the same in both. Acknowledgements wait about 35 ms longer than the baseline's.
The baseline's memory was not level in any run. In 16e9b80's first two, neither memory nor the log's length was.

## Three builds at 400,000 events/s on 6 cores

```sh
go run ./bench/standard --binary SHARDLOG --rate 400k --warmup 5m --duration 60s --history 10M --seed SEED --cores 0-5 --gen-cores 6-7 --check-for 4s
```

Three 8-core virtual machines each ran all three builds, in a different order, with seeds 9100 to 9102. The figures are in the order of the machines, and waits are the worse of all tenants and the ten largest. Panels' windows were 13 to 16% full.

| | Baseline | bc6673b | 0613df8 |
| --- | --- | --- | --- |
| Alert p99, ms (limit 100) | **refused** | 28, 32, 34 | 18, 26, 38 |
| Panel p99, ms (250) | **refused** | 68, 174, 88 | 72, 48, 71 |
| Acknowledgement p99, ms (500) | 290, 380, 400 | 220, 228, 230 | 216, 222, 224 |
| Limits held, of 9 | 4, 2, 2 | 9, 9, 9 | 9, 9, 9 |
| Events per CPU-second | 70k, 68k, 68k | 140k, 125k, 125k | 168k, 147k, 155k |
| Query nodes' µs an event | 8.5, 7.5, 7.7 | 2.5, 2.8, 2.5 | 2.0, 2.3, 2.0 |
| Peak memory, GB | 10.9, 11.5, 11.1 | 9.7, 10.2, 10.4 | 9.3, 9.3, 9.3 |

0613df8 does 1.18 to 1.24 times the events of bc6673b for the same CPU. Its query nodes take 0.78 to 0.81 of the CPU, which is a smaller gain than [views showed with one copy](../views.md#against-shelves).
A minute is too short for most checks on levels. It missed that on memory in two runs, where bc6673b missed none.

## Query nodes against their goals

```sh
go run ./bench/standard --binary SHARDLOG --rate 150k --dense 5m --history 3M --warmup 130s --duration 90s --seed SEED --cores 0-3 --gen-cores 4 -- --memory 4GiB
```

Three pairs, with seeds 5 to 7, on a quiet AMD EPYC virtual machine. The builds ran side by side on separate cores. Alerts' windows were filled by the history, and panels' were 21 to 31% full.

| | bc6673b | c120425 | Goal |
| --- | --- | --- | --- |
| Alert p99, ms | 16, 15, 15 | 14, 15, 14 | 100 |
| Panel p99, ms | **275**, 144, 154 | 49, 45, 48 | 250 |
| Query nodes' µs an event | 2.65, 2.44, 2.48 | 1.80, 2.07, 1.84 | 0.4 times: **missed,** at 0.68, 0.85, 0.74 |
| Events per CPU-second | 126k, 130k, 129k | 178k, 169k, 174k | |
| Largest query node, GB | 3.62, 3.42, 3.38 | 3.70, 3.88, 3.47 | No more: **missed,** at 1.02 to 1.13 times |
| Peak memory of all, GB | 9.6, 10.0, 9.8 | 9.0, 7.5, 8.4 | |

Both builds' largest nodes were near their budget of 4 GiB, so this says little of what they would take with more. With the default budget, views took up to 1.4 times as much.

**1,000 alert rules a tenant cost query nodes 3.7 times as much as 100, where the goal is 3:** 6.95 against 1.87 µs an event. Over all roles it is 1.9 times. Alerts' p99 went from 13 to 14 ms, and the limits held. That is one run each of c120425, at 100,000 events/s with `--rules`.
Each rule has its own view and its own refresh, and only the decoding and sorting of events are shared. [The journal](../query-cost.md#where-the-time-goes) has the profiles of the standard load.

## Full windows, and longer history

One run of 0613df8 on 6 cores, for three minutes after the warm-up. **It kept one copy,** to fit the disk. Waits are the worse of all tenants and the ten largest.

| Events/s | History | Panels' windows | Alert p99 | Panel p99 | Longer panels | Events per CPU-s | Back after all query nodes were killed (10 s) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 120k | 461M rows | **Full** (`--dense 1h`) | 43 ms | **290 ms** | 226 ms | 107k | not killed |

That run missed the limit on panels. It held the other eight limits, and all four levels.

```sh
go run ./bench/standard --rate 100k --dense 1h --history 6M --warmup 2m --duration 5m --seed 5 --cores 0-3 --gen-cores 4 --copies 1 -- --replicas 1 --log 1 --blob 1
```

**With full windows, one run of 7dfbc9a held all nine limits and all four levels,** at a quarter of the goal's rate for each core and with one copy. It had 392M rows of history and four deletes. [The journal](../query-cost.md) has the cause of the miss.

| 100,000 events/s on 4 cores | Alert p99 | Panel p99 | Longer panels | First-time p99 | Query nodes' µs an event |
| --- | --- | --- | --- | --- | --- |
| About 9260998, for one minute after 75 s of warm-up | | **390 ms** | | | 3.15 |
| 7dfbc9a, for five after two | 24 ms | 122 ms | 69 ms | 3.1 s | 3.22 |

The shorter warm-up counts against the first run. **From cold, the second took 90 s to stay within the limits,** with panels waiting up to 2.5 s while their views were built.

### Cost against history

```sh
go run ./bench/standard --rate 200k --history 400M --short-retention 336h --warmup 200s --duration 3m --seed 6100 --cores 0-4 --gen-cores 5 --copies 1 --disturb kill:all-query@100s -- --replicas 1 --log 1 --blob 1
```

About 720b9b4, with one copy. Two 6-core virtual machines each ran all three sizes, one from the smallest up and one from the largest down. Each run had deletes, first-time queries and a kill of all query nodes, all of which are in its CPU.

| History at the start | 25M rows | 100M | 400M | 16 times over 1 (goal 1.15) |
| --- | --- | --- | --- | --- |
| µs an event, first machine | 5.7 | 6.2 | 5.9 | 1.03 |
| second machine | 7.2 | 6.8 | 6.4 | 0.90 |
| The same, over what ingest took, which history does not change | 4.4, 4.7 | 5.1, 5.2 | 4.5, 5.6 | 1.01, 1.19 |
| Back after the kill (10 s) | **11, 16 s** | 8, **14 s** | **30, 14 s** | |
| Panels' windows | 18% full | 22% | 36% | |

**At these sizes the slope is within the noise,** and the machines' own drift is as large as the goal. The runs add 76M rows themselves, so the sizes measured are nearer 80M, 160M and 460M. Four of the six missed a limit on panels;
the slowest that I looked at came just after the 10 s that are excused. **At two weeks the cost is not flat,** because of deletes: [sizing](sizing.md#two-weeks-of-one-tenant) has that run.

## 1M events/s on 10 cores

The goal is every limit for five minutes at 100,000 events/s a core.

### bc6673b against a832416

Three alternating runs of each, on an AMD EPYC virtual machine that ran nothing else. They measured one minute after five of warm-up, and panels' windows were 15 to 19% full. So **every limit on waits held, but not for the five minutes or with the full windows that the goal asks for.**
In brackets: the ten largest tenants.

| | bc6673b | a832416 |
| --- | --- | --- |
| Alert p99, ms (limit 100) | 30 (36), 27 (35), **144 (485)** | 24 (36), 24 (37), 54 (62) |
| Panel p99, ms (250) | 77 (116), 120 (162), **260 (1,020)** | 52 (100), 51 (68), 59 (59) |
| First-time p99, s (10) | 0.84, 0.36, 1.0 | 0.28, 3.3, 0.45 |
| Acknowledgement p99, ms (500) | 216, 212, 255 | 208, 212, 212 |
| Limits held, of 9 | 9, 9, 6 | 9, 9, 9 |
| Events per CPU-second | 150k, 151k, 139k | 183k, 175k, 177k |
| Query nodes' µs an event | 2.4, 2.4, 3.0 | 1.8, 2.1, 1.9 |
| Peak memory, GB | 26, 27, 28 | 22, 23, 22 |
| Memory's rise in the minute (level) | 10%, **16%**, **18%** | **15%**, **19%**, **14%** |
| Live blocks | 5,000 | 9,000 |

The medians give 1.18 times the events for the same CPU. bc6673b did better here than its code did in the older runs below, which were longer and on another day, so compare only within a table.

### The baseline against 37b6d10

```sh
go run ./bench/standard --binary SHARDLOG --rate 1M --warmup 5m --duration 2m --cores 0-9 --gen-cores 10-15 --check-for 4s
```

Three alternating runs of each commit, in order, on a quiet AMD EPYC virtual machine, with 60M rows of history. They measured two minutes and not five, so that all six fit in an hour.
The baseline's first run was slowed by its host. In brackets: the ten largest tenants.

| | Baseline | 37b6d10 |
| --- | --- | --- |
| Alert p99, ms (limit 100) | **refused** in all three | 57 (99), 54 (88), 63 (99) |
| Alert p99.9, ms (1,000) | **refused** | 128 (248), 112 (160), 150 (230) |
| Panel p99, ms (250) | **refused** | 202 (**330**), 196 (**310**), 214 (**365**) |
| Long panel p99, ms (2,000) | **refused** | 122 (168), 116 (140), 196 (260) |
| First-time p99, s (10) | **refused** | 0.45 (1.0), 0.87 (1.1), 0.75 (1.7) |
| Acknowledgement p99, ms (500) | **refused**, 475 (**570**), **590** | 220, 232, 236 |
| Answered (99.9%) | **92.1, 96.7, 97.7%** | 100% in all three |
| Limits held, of 13 | 4, 5, 5 | 12, 12, 12 |
| Cores busy | 9.9, 9.9, 10.0 | 7.3, 7.7, 7.6 |
| Events per CPU-second | 85k, 100k, 100k | 137k, 131k, 132k |
| Peak memory, GB | 39, 35, 36 | 34, 33, 34 |

The largest tenants' alerts only just hold. Memory and live blocks passed as level, but both still rose by 13 to 19% over the two minutes.
Of the 7.5 µs that an event costs, queries take 3.2, ingest 1.8, blobs 1.1, compaction 1.0 and the log 0.4.

**What misses.** In the runs that I looked into, the slowest panels were exact distinct users by minute, for the two largest tenants. Late events touch every minute, so each refresh unites all of the window's
sets and translates them for another node. [Shelves](../shelves.md) and [abridged replies](../abridged-replies.md) have the profiles and the designs tried.
Long history costs more: see [the half-hour run](scaling.md#thirty-minutes-over-2-billion-rows).

**For the full five minutes,** one run of 1412f75 at 600,000 events/s on 10 Xeon cores held all 13 limits: alerts 27 (41) ms, panels 86 (124) ms, with 4.8 cores busy. The disk had no room for a higher rate.
Memory passed as level only narrowly, rising from 18 to 26 GB as the caches filled toward their budgets.

## p99 against load

![p99 against load](benchmarks.svg)

```sh
go run ./bench/standard --binary SHARDLOG --rate 300k --warmup 5m --duration 100s --cores 0-5 --gen-cores 6-7 --check-for 4s
```

One run each, the worse of all tenants and the ten largest, in ms. Each rate had an 8-core machine of its own, which ran 37b6d10 and then the baseline. These machines were not all quiet: the one at 400k lost a
sixth of its time to its host. The miss at 300k came from two spikes that I did not explain; three of the four runs below had the same rate and held both limits.

| Events/s on 6 cores | Alerts, baseline | Alerts, 37b6d10 | Panels, baseline | Panels, 37b6d10 |
| --- | --- | --- | --- | --- |
| 100k | 48 | 9.5 | **470** | 23 |
| 200k | **1,720** | 18 | **2,950** | 114 |
| 300k | **refused** | **300** | **refused** | **580** |
| 400k | **refused** | **106** | **refused** | **370** |

## Faults, noisy tenants and overload

```sh
go run ./bench/standard --rate 400k --warmup 90s --duration 330s --history 10M --cores 0-3 --gen-cores 4-7 --check-for 4s \
    --disturb monster@25s+30s --disturb burst@80s+30s --disturb overload:2@135s+30s --disturb starve:4@215s+60s -- --ingest 2 --compactor 2 --retention 2
```

On four cores of a virtual machine, 400,000 events/s held every limit on waits, and 500,000 and 600,000 missed the alerts' (one run each, at ec09054). So 400,000 is **at least 80% of the highest rate that holds**.
It keeps 2 of the 4 cores busy. Windows were thin: up to 75% full for alerts, and 12% for panels. The kills had a run of their own, 40 s apart. No checked answer was wrong.

| | Goal | At 2632aa6, one run | At 46c4845, one run | |
| --- | --- | --- | --- | --- |
| A log, blob, compactor or retention node killed | Back in 10 s | 0 s | not run | met |
| An ingest node killed | The same | 1 s | not run | met |
| A query node killed | The same | 6 s | not run | met |
| A monstrous query | Others' p99 at most doubles | withdrawn | withdrawn | **not shown** |
| A 50-fold burst | The same | withdrawn | withdrawn | **not shown** |
| Twice the events for 30 s, of which none was refused | Back in 10 s | 0 s | 10 s | met, just |
| A minute on a quarter of the cores | The same | 16 s, and 15 s in a run of its own | 39 s | **missed** |

**The figures on isolation are withdrawn.** The benchmark counted each disturbance's aftermath as calm, so they showed nothing about a burst or a monstrous query. Over those seconds the first run also missed
the alerts' p99 for the ten largest (114 ms), and the second missed the panels' (2.9 s).

**Why starvation is missed.** On one core 80 to 86% of batches are refused, and their senders try again for up to 30 s. Queries were within their limits 1 s after the cores came back, and then left them again while those batches returned,
at 1.6 to 2 times the usual rate for about 15 s. [Giving ingest a lower priority](../starvation.md#the-batches-that-come-back) moves the wait to the acknowledgements.
At 46c4845 there was a second cause: 25 s after the cores came back, a dashboard of the largest tenant found no views, scanned 40M rows for each panel, and slowed the rest for 14 s. I don't know whether they had been given up during the starvation, or never built. A larger overload ends the same way: on earlier code, refusals went on for
40 to 53 s after one of twelve times the load ([journal](../overload.md)).

**Growing to 8,192 partitions.** In `TestSplitAnswers` at full size the slowest answer during the growth took 0.9 and 2.2 s when it was asked for, and 1.1 and 1.9 s by autoscaling, where the goal is 5. While it shrank again, 2.4 s at most.
Those are runs at ec09054 and 46c4845 on a busy machine, with query nodes being paused, at about 32,000 events/s and not under the standard load.

## The write path

```sh
go run ./bench/standard --binary SHARDLOG --rate 400k --warmup 55s --duration 60s --history 300k --cores 0-5 --gen-cores 12-15 -- --memory 2GiB
```

The CPU of ingest, blob, compactor and log nodes together, in µs an event. Both builds and all four kinds of traffic ran at once, on separate cores of a quiet AMD EPYC machine with one disk, three times. The variants had two cores each.
The runs are short, and their windows thin.

| Traffic | bc6673b | 392dac1 | Ratio (goal 0.65) | All roles, events per CPU-second |
| --- | --- | --- | --- | --- |
| Standard, 400k/s | 4.95, 4.36, 4.17 | 3.62, 3.26, 3.19 | **0.73, 0.75, 0.76: missed** | 141k, 158k, 160k to 181k, 198k, 195k |
| Small batches, 100k/s (`--send-every 100ms`) | 8.47, 7.95, 7.52 | 6.93, 6.75, 7.88 | 0.82, 0.85, **1.05** | 94k, 102k, 108k to 109k, 113k, 100k |
| Large batches, 100k/s (`--send-every 10s`) | 4.28, 3.82, 3.92 | 3.50, 3.18, 3.12 | 0.82, 0.83, 0.80 | 160k, 181k, 174k to 183k, 201k, 207k |
| Wide events, 50k/s (`--extra-fields 100`) | 15.7, 13.9, 12.9 | 11.3, 10.9, 10.3 | 0.72, 0.78, 0.80 | 56k, 63k, 68k to 71k, 77k, 81k |

Under the standard load ingest went from 2.0 to 1.6 µs, blob nodes from 1.0 to 0.56, the compactor from 0.83 to 0.65 and the log from 0.51 to 0.43. [The journal](../write-path-cost.md#a-fourth-look-fewer-threads) has the profile, and the designs that lost.
In the third run with small batches, blob and log nodes cost more than before, and I don't know why.

Acknowledgements' p99 was 222 to 270 ms in both builds, and with small batches 250 to 310 against 216 to 260. Alerts' p99 over all tenants was 22 to 71 ms, against 16 to 43.
**392dac1 missed one limit in 8 of its 12 runs,** and bc6673b none. In 7 it was the panels' p99, at up to 930 ms. In runs that looked into it, the slowest came in the first 65 s of load, and were as slow without the change to the write path's threads.
At 8bfcd68, which builds a dashboard's views at first sight, two runs at 270,000 events/s on 4 cores with the same warm-up had a panel p99 of 41 and 30 ms. Their worst 10 s of warm-up had 300 and 150 ms. Memory was still rising in both.

### Ingest against peers, by batch size

```sh
go run ./bench/peers --ingest-only --batch 1000 --events 10000000 --cores 24-29 --gen-cores 30-31
```

Thousands of narrow events for each CPU-second, with eight senders that wait for their receipts, at c4dc4d1. Three runs on six cores of a Xeon **that was busy with other work**. Shardlog keeps three fsynced copies and all its processes count, through compaction. The peers keep one copy.

| Events in a batch | Shardlog | DuckDB | VictoriaLogs | ClickHouse, LZ4 | Against the best (goal 4x) |
| --- | --- | --- | --- | --- | --- |
| 100 (1M events) | 209, 222, 196 | 25, 26, 26 | 70, 73, 75 | 18, 18, 19 | **3.0x, 3.0x, 2.6x: missed** |
| 100 (10M events, at 6c07e76) | 184, 171, 182 | not run | 83, 81, 77 | not run | **2.2x, 2.1x, 2.4x: missed** |
| 1,000 | 604, 856, 807 | 120, 125, 123 | 109, 113, 115 | 89, 90, 88 | 5.0x, 6.8x, 6.6x |
| 10,000 | 1,048, 1,124, 1,126 | 189, 196, 190 | 122, 127, 124 | 154, 157, 155 | 5.6x, 5.7x, 5.9x |

With batches of 100, eight senders give each group commit only 800 events, over which to spread three blob fsyncs and three log fsyncs. Blob and log nodes are then over two fifths of the CPU, and parsing under a tenth.
The longer run is dearer still, probably because its dataset is split into partitions: it made 3.3 blocks and log records for each group commit, and blob and log nodes took over half.

## Against peers

```sh
go run ./bench/peers --cores 20-27 --gen-cores 28-31
```

20M narrow events on 8 cores of an Intel Xeon virtual machine, **whose other cores and disk were busy with other work**. Answers were checked. Shardlog keeps three fsynced copies, and all its processes count;
the peers keep one. The table is from before bc6673b. It is the first of three runs, in CPU ms unless it says otherwise.

| | Shardlog | ClickHouse, LZ4 | ClickHouse, ZSTD | DuckDB | VictoriaLogs |
| --- | --: | --: | --: | --: | --: |
| Events per CPU-second | 400k | 69k | 71k | 81k | 86k |
| Bytes per event, one copy | 20.7 | 37.4 | 20.5 | 37.0 | 26.6 |
| Q1 | 13 | 45 | 75 | 87 | 207 |
| Q2 | 283 | 1,125 | 1,651 | 723 | 1,865 |
| Q3 | 58 | 256 | 397 | 226 | 1,194 |
| Q4 | 254 | 580 | 724 | 1,533 | n/a |
| Q5 | 284 | 3,355 | 4,077 | 2,312 | 9,494 |
| Q6 | 541 | 1,524 | 2,091 | 1,414 | 4,869 |
| Q7 | 9.4 | 27 | 21 | 763 | 21 |
| Q8 | 6.1 | 6.4 | 7.4 | 23 | 7.1 |
| Q2, sliding | 53 | 1,021 | 1,695 | 684 | 2,171 |
| Q3, sliding | 44 | 406 | 957 | 247 | 1,458 |

| Goal | The three runs | |
| --- | --- | --- |
| Ingest per CPU-second 3x the best peer | 4.6x, 4.7x, 3.6x | met |
| Q1 to Q8: 1.5x ClickHouse in CPU, none under 0.7x | 3.2x, 2.5x, 3.5x; the worst is Q8, at 1.0x | met |
| Sliding Q2 and Q3: 100x ClickHouse | 19x, 25x, 23x; and 9x, 13x, 13x | **missed** |
| At most 22 bytes per event | 20.7, 20.1, 20.0 | met |

On a quiet machine DuckDB has reached 120,000 events per CPU-second, and on another kind Shardlog only 297,000 to 401,000, so the margin on ingest is less sure than it looks ([journal](../write-path-cost.md)).
A sliding query scans almost nothing, and its profile is flat, with a third or more in waking threads and system calls. Even Q8 costs 6 ms over all processes, and 100x would be 4 ms for Q3.

With [views](../views.md), at ad234d9, one run on four busy cores gave 23.5 ms for each sliding query: 44 and 19 times less than ClickHouse with LZ4. That still misses the goal.
At c120425, three runs on five quiet cores gave 22, 21 and 21 ms for sliding Q2: **52, 56 and 54 times less, which misses it too.** One run on five busy cores gave 49 times for Q2, and **24 times for Q3** (17.8 ms against 423).

### Q1 to Q8, against the higher goal

**The goal of 4 times ClickHouse, with none under 1.5, is missed:** the geometric mean was 3.99, 3.14 and 3.82, and the worst, Q8, 1.79, 1.22 and 1.51. These are three runs at about 83ef144, on four cores of a busy machine,
in CPU ms. ClickHouse's figure is the better of its two tables.

| | Shardlog | ClickHouse | Where Shardlog's query nodes spend it |
| --- | --- | --- | --- |
| Q1 | 6.5, 8.6, 7.8 | 32, 34, 41 | 28% in listing the rows that match, which a count does not need |
| Q2 | 130, 175, 152 | 765, 795, 900 | |
| Q3 | 31, 44, 38 | 160, 200, 199 | |
| Q4 | 155, 189, 193 | 315, 325, 403 | 34% in selecting the rank, and 25% in gathering the values |
| Q5 | 179, 191, 187 | 2,305, 2,882, 2,442 | |
| Q6 | 342, 435, 399 | 877, 1,037, 963 | 64% in numbering a million users |
| Q7 | 4.1, 10, 5.6 | 15, 16, 16 | A read of each block's filter from a blob node; nothing is scanned |
| Q8 | 2.8, 5.1, 3.8 | 5.0, 6.2, 5.8 | 31% in scanning. The rest is what any fresh answer costs: HTTP, two nodes and a round of the log |

The profiles are from a quiet machine. [The journal](../scan-kernels.md) has the designs that were tried.

### The standard load on ClickHouse

```sh
go run ./bench/peers --standard-rate 12000 --standard-dense 15m --standard-seed 5 --cores 23-27 --gen-cores 28
```

ClickHouse 26.7, embedded. On six cores of a quiet AMD EPYC machine, for 100 s at each rate, once, **the highest rate at which it held the limits with full windows was 500 events/s.** Shardlog held them at
[100,000 on four cores](#full-windows-and-longer-history), on another machine; its highest rate was not sought.

| Events/s | Panels' windows | Alert p99 (limit 100 ms) | Panel p99 (250 ms) |
| --- | --- | --- | --- |
| 500 | Full | 67 ms | 218 ms |
| 1,000 | Full | 76 ms | **370 ms** |
| 3,000 | 12% full | **102 ms** | 156 ms |
| 6,000 | 12% full | **150 ms** | **295 ms** |

It misses by the wait for a single query, and not for want of cores, so the ratio of these rates is no measure of cost: see the µs below. In each of the last three runs the oracle rejected one answer, which I did not look into.

Earlier runs were on five cores of a busy machine, for two minutes at each rate, once. It held the limits at none of those rates.
On the same five cores Shardlog held every limit on waits at 200,000 events/s, for 5 µs an event, though with one copy and only five minutes of dense history.

| Events/s | Alert p99 (limit 100 ms) | Panel p99 (250 ms) | µs an event |
| --- | --- | --- | --- |
| 6,000 | 238 ms | 770 ms | 75 |
| 12,000 | 320 ms | 1.6 s | 70 |
| 25,000 | 3.6 s | 6.4 s | 89 |
| 25,000, with projections | 2.7 s | 5.1 s | 78 |
| 50,000, with thin windows | 164 ms | 610 ms | 37 |

ClickHouse kept one copy, did not sync, and had its inserts gathered free of charge. Its sums and averages of floats are not exact, and its exact percentile picks a neighbouring rank.
It had no materialized views, which keep deleted rows; projections were tried for the queries over all history. Someone who gives up exact deletes and sliding windows could make it much cheaper.

## The parts alone

Figures, misses included, are in the journals of [the log](../log-storage.md), [the blob service](../blob-layout.md) and [the joining of small batches](../joining-batches.md).
So are those of [long scans](../long-scans.md), [large results](../large-results.md), [deletes](../deletion-vectors.md), [the write path](../write-path-cost.md) and [alert rules](../alerts.md#measurements).

## On many machines

![Alert p99 against events a second for each core](scaling.svg)

[scaling.md](scaling.md) has the runs behind this curve.
