# Reference runs of the shared flow and the new write path

`bench/standard --dense 5m --history 10M --cores 0-7 --gen-cores 16-31 --fill-cores 0-31`, alternating with ab18a17 on a 32-core AMD EPYC virtual machine, with a new seed each time. Panels' windows were a quarter full.
Outside `fleet`, no answer was wrong: every position was checked, and the rows of 16 to 600 answers a run. The host had other tenants. "Stolen" is how long the machine's cores waited for it, of about 2,500 CPU-seconds a run.

## `steady`, 781d74a

Alerts' windows were 98 to 99% full. Panels' were 20 to 24% in the new build's runs, and 22 to 29% in ab18a17's.

| Build | Events per CPU-second | Query, ingest, blob, compactor, log (µs) | Alert p99, all / ten largest | Panel p99, likewise | Limits missed | Peak memory | Stolen |
| --- | --: | --- | --- | --- | --: | --- | --: |
| ab18a17 | 133k | 3.68, 1.65, 1.02, 0.60, 0.51 | 80 / 295 ms | 680 / 730 ms | 2 | 37 GB | 1 s |
| New | 226k | 1.79, 1.34, 0.54, 0.41, 0.29 | 21 / 26 ms | 71 / 162 ms | 0 | 34 GB | 78 s |
| ab18a17 | 132k | 3.45, 1.87, 0.90, 0.70, 0.59 | 97 / 420 ms | 186 / 1,060 ms | 2 | 36 GB | 518 s |
| New | 233k | 1.70, 1.40, 0.49, 0.36, 0.29 | 27 / 42 ms | 58 / 92 ms | 0 | 35 GB | 17 s |
| ab18a17 | 132k | 3.47, 1.84, 0.97, 0.70, 0.55 | 64 / 275 ms | 86 / 630 ms | 2 | 36 GB | 2 s |
| New | 275k | 1.39, 1.18, 0.42, 0.34, 0.24 | 16 / 19 ms | 52 / 83 ms | 0 | 35 GB | 1 s |

**By the medians that is 1.77 times the events, which misses the goal of 2.** Query nodes are at 0.49 (goal 0.4), and the write path at 0.63 (goal 0.6). Only the last pair had a quiet host for both builds, and it gives 2.09.
The new build's median is that of ea2aac6 below. The ratio fell because ab18a17 did better here.

## `whale`, 8d9617d

Alerts' windows were 99% full, and panels' 19 to 22%. Each run had two deletes. **ab18a17 ran only once,** for lack of time.

| Build | Events per CPU-second | Query, ingest, blob, compactor, log (µs) | Alert p99 | Panels' and long panels' p99 | Answered | Limits missed | Uncollected blobs | Peak memory | Stolen |
| --- | --: | --- | --- | --- | --: | --: | --: | --- | --: |
| ab18a17 | 77k | 9.75, 1.29, 0.93, 0.59, 0.34 | refused | refused | 46.6% | 6 | -29% | 37 GB | 7 s |
| New | 154k | 4.17, 0.96, 0.66, 0.39, 0.27 | 76 ms | **5.6, 6.1 s** | 100% | 2 | **+61%** | 32 GB | 6 s |
| New | 115k | 6.07, 1.06, 0.80, 0.41, 0.29 | 76 ms | **9.1, 12.4 s** | 100% | 2 | **+53%** | 32 GB | 128 s |
| New | 161k | 3.88, 0.95, 0.67, 0.40, 0.26 | 48 ms | **4.7, 5.0 s** | 100% | 2 | **+51%** | 34 GB | 1 s |

**The goal of every limit is missed,** and so is one level, which was not traced. In each new run the slowest panel was due at 75 s.
Outside the measured time, at least 24 to 63 long panels and first-time queries a run were refused or timed out. The second new run was sent SIGTERM after 420 s, and still printed its result.

## `rules` as real rules, 461a5fd

`--rate 400k --real-rules 170 --warmup 120s --duration 60s`. Each rule runs every 10 s, which makes 1,020 evaluations a minute for each tenant, beside the 100 polled alerts. **That is the pace of 1,000 rules, with a sixth of their statements,** and without their rush at the start of each minute.
Alerts' windows were 90 to 94% full, and panels' 20 to 28%.

| Build | Events per CPU-second | Query, ingest, blob, compactor, log (µs) | Alert p99 | Panel p99, all / ten largest | Limits missed | Peak memory | Stolen |
| --- | --: | --- | --- | --- | --: | --- | --: |
| ab18a17 | 83k | 6.11, 2.20, 0.85, 0.85, 1.90 | 28 ms | 46 / 49 ms | 0 | 21 GB | 864 s |
| New | 93k | 6.43, 1.62, 0.58, 0.53, 1.44 | 28 ms | 63 / 71 ms | 0 | 16 GB | 137 s |
| ab18a17 | 98k | 5.17, 1.77, 0.72, 0.75, 1.73 | 23 ms | 33 / 38 ms | 0 | 20 GB | 0 s |
| New | 111k | 5.47, 1.21, 0.57, 0.46, 1.18 | 21 ms | 29 / 34 ms | 0 | 17 GB | 1 s |
| ab18a17 | 97k | 5.16, 1.81, 0.72, 0.70, 1.76 | 19 ms | 30 / 30 ms | 0 | 19 GB | 1 s |
| New | 101k | 5.95, 1.37, 0.61, 0.51, 1.36 | 36 ms | 116 / 172 ms | 0 | 16 GB | 19 s |

In every run no rule went `unknown`, and all 21,080 changes came within 10.2 s. The level of uncollected blobs could not be judged.
**Query nodes cost 5 to 15% more than ab18a17's in each pair,** which was not traced, and over three times what they do in `steady`, where the goal is twice.

## `varied`, a8d38bd

Alerts' windows were 99% full, and panels' 21 to 26%. **ab18a17 has no figures:** it took the history at 0.55M events/s, and each of its three runs was still filling when stopped at 500 s. The new build's whole run took 240 to 266 s.

| Events per CPU-second | Query, ingest, blob, compactor, log (µs) | Alert p99 | Panel p99, all / ten largest | Limits missed | Peak memory | Stolen |
| --: | --- | --- | --- | --: | --- | --: |
| 103k | 4.11, 2.63, 0.98, 1.43, 0.44 | 67 ms | 55 / 57 ms | 0 | 39 GB | 11 s |
| 124k | 2.89, 2.48, 0.83, 1.40, 0.41 | 58 ms | 44 / 56 ms | 0 | 39 GB | 102 s |
| 115k | 3.24, 2.63, 0.93, 1.42, 0.41 | 66 ms | 52 / 58 ms | 0 | 41 GB | 193 s |

All levels held, but for uncollected blobs in the first run, which could not be judged.

## `steady`, ea2aac6

Alerts' windows were 98 to 99% full, and panels' 22 to 27%.

| Build | Events per CPU-second | Query, ingest, blob, compactor, log (µs) | Alert p99 | Panel p99, all / ten largest | Limits missed | Peak memory | Stolen |
| --- | --: | --- | --- | --- | --: | --- | --: |
| ab18a17 | 105k | 4.68, 1.92, 1.47, 0.84, 0.52 | refused | refused | 8 | 33 GB | 2,019 s |
| New | 218k | 1.87, 1.44, 0.51, 0.40, 0.29 | 28 ms | 71 / 112 ms | 0 | 32 GB | 136 s |
| ab18a17 | 113k | 4.27, 1.98, 1.10, 0.77, 0.62 | 86 ms | 184 / 930 ms | 2 | 36 GB | 2 s |
| New | 232k | 1.72, 1.32, 0.52, 0.42, 0.28 | 21 ms | 58 / 80 ms | 0 | 33 GB | 5 s |
| ab18a17 | 128k | 3.89, 1.79, 0.91, 0.62, 0.54 | 44 ms | 2.3 / 3.0 s | 3 | 35 GB | 9 s |
| New | 237k | 1.63, 1.35, 0.50, 0.41, 0.27 | 20 ms | 68 / 106 ms | 0 | 32 GB | 5 s |

By the medians that is 2.05 times the events, where the goal is 2. **The margin is within the noise:** the two quiet pairs give 2.05 and 1.85, and 9cf4d48's quiet runs below, on another machine, were faster than any of these.
Query nodes are at 0.40 (goal 0.4), and the write path at 0.57 (goal 0.6).

## Five cores, the baseline and a lighter fleet

The build is 1ca95ca, but for the baseline. Panels' windows were 21 to 27% full.

| Run | Events per CPU-second | Limits missed | Answered | Alert p99 | Peak memory | Stolen |
| --- | --: | --: | --: | --- | --- | --: |
| `steady` on 5 cores, `--memory 8GiB` | 157k | **8** | 94.3% | refused | 20.0 GB | 188 s |
| Again | 170k | **7** | 98.3% | 4.75 s | 20.7 GB | 0 s |
| Again | 164k | **7** | 97.7% | 15.2 s | 19.8 GB | 1 s |
| `steady` on 8 cores, 2631253, only once | 91k | 8 | 68.7% | refused | 40.3 GB | 319 s |
| `fleet --send-every 60s`, `GOMAXPROCS=2` | 9.4k | **3** | 100% | 265 ms | 76 GB | 2 s |
| The same with `10s` | **collapsed** | | | | | 52 s |

On 5 cores query nodes took 3.3 µs an event, against 1.7 on 8. Memory and cores were not told apart as the cause.

## `hour`

`--rate 100k --dense 1h --duration 30m` on two cores, with **all windows full.** One run each, on a machine whose other cores were overloaded, more so in the second: the generator took 1.8 and 2.2 µs an event. ab18a17 was not run.

| Build | Events per CPU-second | Query (µs) | Alert p99 | Panels' p50, p90, p99 | Long panels' p99 | Levels | Peak memory |
| --- | --: | --: | --- | --- | --- | --- | --- |
| 5ef34b7 | 126k | 3.19 | 64 ms | 59, 204, **530** ms | 510 ms | All four held | 14.5 GB |
| 332935b | 107k | 4.06 | **182 ms** | 33, 140, **1,140** ms | **18 s** | **Memory rose 20%, and uncollected blobs 44%** | 10.7 GB |

The first showed what thin windows had hidden: a warm dashboard took 200 ms, for [its window's first edge](../edges-and-kernels.md). That was mended, and the median fell.
**But the second run is worse at the tail.** It had 26 deletes where the first had 17, and one of them [stalled panels for a minute](../bugs/dp1-a-delete-stalls-panels.md). Its cold start also outlasted the warm-up by 42 s, against 18.
One pair can't separate the build from the noise and the seed. The two levels were not traced.

**A third run, of a123429, held all nine limits,** but it measured only 18 minutes, after 150 s of warm-up, and kept its data in memory. It had 12 deletes, and no panel took over 560 ms.
It gave 129k events per CPU-second, 3.00 µs in query nodes, and p99s of 77, 234 and 248 ms. **Memory rose 16%,** with a peak of 10.6 GB. In its cold start 28 panels timed out, and 30 were refused.

## `fleet`, 5ef34b7

```sh
standard --rate 40M --event-scale 0.005 --query-scale 0.05 --dense 5m --warmup 60s --duration 30s --cores 0-25 --gen-cores 26-31 \
  -- --shards 16384 --log 16 --blob 64 --ingest 64 --query 320 --compactor 32 --retention 16
```

**Both builds collapsed within the warm-up.** They had taken the history at about 3M events/s. Each run was stopped after 220 s, so **no answer was checked,** and there is no figure for the windows.

| Build | Batches a second, computed | Events saved a second at the end, of 200,000 | Machine's memory in use | Stolen |
| --- | --: | --- | --- | --: |
| ab18a17 | 45,000 | none reported | 45 GB | 18 s |
| New | 45,000 | 0 | 61 GB | 8 s |
| ab18a17, `--send-every 10s` | 6,000 | 300 to 2,000 | 59 GB | 3 s |
| New, `--send-every 10s` | 6,000 | 5 to 95 | 68 GB | 57 s |

The generator's six cores were full too, and it held 9 to 18 GB of that memory. [Large fleets](../large-fleets.md#the-fleet-run-does-not-fit-32-cores) has the profile.

## `steady`, 9cf4d48

After [cheaper builds](../builds.md), [a cheaper flow](../flow-cost.md) and [clustered blocks](../clustering.md). Panels' windows were 19 to 28% full.

| Build | Events per CPU-second | Query, ingest, blob, compactor, log (µs) | Alert p99 | Panel p99, all / ten largest | Limits missed | Peak memory | Stolen |
| --- | --: | --- | --- | --- | --: | --- | --: |
| ab18a17 | 111k | 5.09, 1.66, 1.02, 0.63, 0.50 | 148 ms | refused | 5 | 38 GB | 9 s |
| New | 254k | 1.56, 1.23, 0.44, 0.39, 0.27 | 18 ms | 74 / 114 ms | 0 | 31 GB | 7 s |
| ab18a17 | 131k | 3.56, 1.82, 0.97, 0.70, 0.53 | 41 ms | 97 / 158 ms | 0 | 37 GB | 6 s |
| New | 251k | 1.52, 1.29, 0.46, 0.41, 0.26 | 20 ms | 61 / 77 ms | 0 | 34 GB | 2 s |
| ab18a17 | 145k | 3.14, 1.69, 0.89, 0.59, 0.52 | 41 ms | 138 ms / 1.4 s | 1 | 36 GB | 2 s |
| New | 131k | 4.31, 1.65, 0.74, 0.47, 0.37 | 112 ms | 8.4 / 8.6 s | 4 | 33 GB | 212 s |

By the medians that is 1.92 times the events, where the goal is 2. Query nodes are at 0.44 (goal 0.4), and the write path at 0.63 (goal 0.6). Acknowledgements' p99 rose from 275 to 300 ms.

## `rules`, e494473

| Build | Events per CPU-second | Query, log (µs) | Alert p99 | Answered | Limits missed | Stolen |
| --- | --: | --- | --- | --- | --: | --: |
| ab18a17 | 59k | 11.2, 1.40 | refused | 98.0% | 6 | 13 s |
| New | 90k | 6.7, 1.08 | 720 ms | 100% | 4 | 408 s |
| ab18a17 | 59k | 10.7, 1.17 | refused | 67.8% | 7 | 1,164 s |
| New | 56k | 13.9, 0.92 | refused | 97.3% | 6 | 307 s |
| ab18a17 | 54k | 12.8, 1.34 | refused | 95.3% | 7 | 246 s |
| New | 124k | 4.8, 0.80 | 16 ms | 100% | 0 | 1 s |

In both sets the new build held every limit in its three runs on a quiet host, and missed in the three that had over 200 s stolen. In two of those its query nodes cost nearly three times as much, and the other roles 1.1 to 1.6 times.
So stolen time alone does not explain them. My guess, not traced, is that the cold start then outlasts the warm-up and sustains itself.

## `steady`, 42628da

| Build | Events per CPU-second | Query, ingest, blob, compactor, log (µs) | Alert p99 | Panel p99 | Limits missed | Peak memory | Stolen |
| --- | --: | --- | --- | --- | --: | --- | --: |
| ab18a17 | 104k | 5.70, 1.64, 1.07, 0.67, 0.49 | 12.8 s | refused | 6 | 40 GB | 27 s |
| New | 146k | 3.77, 1.53, 0.66, 0.43, 0.40 | 57 ms | 1.6 s | 3 | 35 GB | 8 s |
| ab18a17 | 129k | 3.66, 1.83, 0.96, 0.68, 0.56 | 114 ms | 2.4 s | 3 | 36 GB | 25 s |
| New | 225k | 2.01, 1.16, 0.55, 0.36, 0.31 | 27 ms | 120 ms | 0 | 32 GB | 4 s |
| ab18a17 | 108k | 4.64, 2.03, 1.09, 0.83, 0.59 | 275 ms | refused | 6 | 35 GB | 182 s |
| New | 151k | 3.81, 1.35, 0.71, 0.36, 0.33 | 51 ms | 4.5 s | 4 | 37 GB | 231 s |

By the medians that is 1.40 times the events, where the goal is 2. Query nodes are at 0.81 (goal 0.4), and the write path at 0.68 (goal 0.6). The best run also had the thinnest panels, at 20%. Why query nodes cost nearly twice as much in the other two was not traced.

## `rules`, 332ac9b

| Build | Events per CPU-second | Query, log (µs) | Alert p99 | Answered | Stolen |
| --- | --: | --- | --- | --- | --: |
| ab18a17 | 59k | 10.5, 1.21 | refused | 69.1% | 1,224 s |
| New | 73k | 10.0, 0.88 | refused | 98.4% | 270 s |
| ab18a17 | 58k | 12.1, 1.31 | refused | 98.0% | 29 s |
| New | 84k | 8.3, 0.89 | 2.4 s | 99.9% | 4 s |
| ab18a17 | 73k | 8.7, 1.35 | 7.9 s | 99.4% | 1 s |
| New | 82k | 8.8, 0.85 | refused | 96.9% | 3 s |

Five more runs, of 42628da on a Xeon, show when alerts wait. For most of each minute their p99 is under 80 ms. They miss from its second to its sixth second, when a third of all rules come and every dataset's segment closes.
The rush is worst within 125 s of the start ([UA1](../bugs/ua1-slow-after-a-cold-start.md)), so a run's verdict depends on where in the minute it began. Folding was 30% of query nodes' CPU, and answering 21%.

**Tried, and removed:** having long upkeep begin on one slot while rules are coming (4b13a19). Alert p99 was 12 ms and 1.6 s with it, and 480 ms, 170 ms and refused without. Those runs began at different seconds, so they show nothing.
The next try should fix that with `--start-at`, and also try closing each dataset's segments at an offset of its own.

## `whale`, 26677bd

One pair, from before the cube and from before a fix to waiting queries. Both builds filled the eight cores: ab18a17 answered 45% at 9.8 µs an event on query nodes, and the new one 48% at 10.7.
That build's `steady` was no better than ab18a17's either (110k against 108k), although every small run had been. **Small runs with thin windows hid the regression.**
