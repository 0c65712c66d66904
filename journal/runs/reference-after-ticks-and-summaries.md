# Reference runs after ticks and summaries

Old and new builds took turns, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else. Both got their load from the new build's `bench/standard`. "Stolen" is how long the machine's cores waited for its host.

## `fleet`, against 8f6d98be

**Every bar is missed. The whole fleet did not start within a minute, and half of it collapses with both builds.**

### The whole, 2381c20c

```sh
taskset -c 0-25 shardlog up --dir DIR --listen 127.0.0.1:0 --shards 16384 --log 16 --blob 64 --ingest 64 --query 320 --compactor 32 --retention 16
```

| Build | Serving within 60 s | Nodes not ready, of 512 | The machine's CPU-seconds, in about 65 s | Stolen |
| --- | --- | --: | --- | --- |
| 8f6d98be | In none of three runs | 464 each time | 1,583, 1,604, 1,598 | 12, 0, 0 s |
| 2381c20c | In none of three runs | 464 each time | 1,612, 1,609, 1,605 | 1, 0, 0 s |

So the 26 cores were full, and no load was sent. The first log node either did not answer, or had a log that could not yet tell whether its disk was current. Each run was stopped at 60 s, so whether it would have started later is not known.
One more start, of 797c6f58 with `GOMAXPROCS=2` and `--memory 256MiB`, was not serving when it was stopped at 30 s. [An earlier build](scale.md) served with these node counts after 6.6 s. The cause was not traced.

On another quiet machine, one start each of c1638c7 and of ae995a29's code was not serving after 35 s either. Log nodes had used 409 and 308 CPU-seconds by then. In the new build half of a log node's profile was under its lock, with peers' reports at 17% and HTTP calls at 15%. Each of its query nodes had used a second or more, and c1638c7's less.

### Half, 797c6f58

This is 1,500 tenants on 256 processes and 13 cores, with 100,000 events/s in 28,200 batches. Three generators shared 16 other cores, with a limit of 20,000 open files each. The load lasted 90 s, where the bar asks for 15 minutes.

```sh
taskset -c 0-12 shardlog up --dir DIR --listen 127.0.0.1:0 --shards 8192 --log 8 --blob 32 --ingest 32 --query 160 --compactor 16 --retention 8 --memory 256MiB
taskset -c 16-31 standard --cluster DIR/cluster.json --rate 20M --event-scale 0.005 --query-scale 0.05 --dense 5m --history 1M --warmup 30s --duration 60s --check-for 3s \
  --cores 0-12 --generators 3 --slice $I --seed 7101 --start-at $IN_50_SECONDS --json s$I.json    # for I in 0, 1 and 2
```

Every run served after 8 to 10 s, and had its tenants and their history about 15 s later. The saved events and the share answered are the first generator's, whose load is about 33,000 events/s.

| Build | Events/s saved in the first 10 s | Afterwards, by 10 s | Answered afterwards | Idle cores, of 13 | Answers checked | Stolen |
| --- | --: | --- | --- | --: | --- | --: |
| 8f6d98be | 151 | 0 | 0.0% | 0.0 | None: stopped 15 s after the load | 4 s |
| 797c6f58 | 3,430 | 190 to 443 | 0.7 to 1.9% | 0.1 | None: stopped 60 s after the load, while it settled 417,000 batches of unknown outcome | 3 s |
| 8f6d98be | 322 | 0 | 0.0% | 0.0 | None, as above | 2 s |
| 797c6f58 | 2,390 | 124 to 374, up to the 50th second | 0.4 to 1.2% | 0.3 | One generator finished in time: 0 wrong in 500 totals, 645 answers' rows and 5,183 positions | 1 s |
| 8f6d98be | 272 | 0 | 0.0% | 0.0 | None, as above | 2 s |
| 797c6f58 | 6,420 | 296 to 498, up to the 50th second | 0.9 to 1.8% | 0.5 | 0 wrong in 1,500 totals, 1,948 answers' rows and 17,980 positions | 1 s |

Only the last run has a whole report. Its alerts' windows were full, and its panels' 17% full.

| Bar | The last run | |
| --- | --- | --- |
| Everything saved | 599 of 28,200 batches a second. 2.17M were refused with `429 over_limit`, 52 with 503, and 280,000 were not sent | **Missed** |
| 300 µs a batch over the write path | 17,500 µs for each that was saved | **Missed** |
| Alerts, p99 100 ms and p99.9 1 s | 860 ms and 1.96 s, with 162 refused over the whole run. The second run had 1.9 and 4.1 s | **Missed** |
| Panels, p99 250 ms | 1.84 s. The second run's were refused | **Missed** |
| Long panels, p99 2 s | 1.84 s. The second run's were refused | Held once, **missed** once |
| First-time queries, p50 1 s and p99 10 s | 46 and 820 ms. The second run had 180 ms and 1.1 s | Held |
| First showings, 85% within the limits | 82%. The second run had 52% | **Missed** |
| No election | 5,956 between the first and the last sample, after 13,705 before | **Missed** |
| Levels | The log's length rose 40%, and memory held, at 39 GB. The other two could not be judged | **Missed** |

Of the 13 busy cores, ingest nodes took 46%, query nodes 22%, blob nodes 11%, log nodes 10%, compactors 6% and retention 4%.

**What changed:** the old build saves nothing and refuses queries too. The new one saves 1 to 2% of the load and answers most queries, mostly within seconds, but it does not level off near its capacity.
The generators were not the limit in its runs: at least 10 of the other 19 cores were idle, and their lag's p99 was under 25 ms. No profile was taken, and `--memory 256MiB` was not varied, so the cause is not known.

## `whale`, ae995a29 against c1638c7

**Both bars are missed: no run held every limit, and 0 to 6% of first showings came within 250 ms, where 85% should.** The new build's alerts were worse than c1638c7's.

```sh
timeout -k 20 270 standard --binary BUILD --seed SEED --whale --rate 600k --warmup 60s --duration 60s --dense 5m --history 10M --check-for 5s --cores 0-7 --gen-cores 16-31 --fill-cores 0-31
```

For lack of time this is shorter than the reference run, which warms up for 90 s and measures 120, and than the bar's ten minutes. **The measured minute has one new dashboard, and still has the end of the cold start,** so it can't be compared with earlier figures. Alerts' windows were 98 to 99% full, and panels' 21 to 23%.

| Build, seed | Events per CPU-second | Query, ingest, blob, compactor, log (µs) | Alert p99 | Panels' and long panels' p99 | Acknowledgement p99 | Answered | Limits missed | Stolen |
| --- | --: | --- | --- | --- | --- | --: | --: | --: |
| c1638c7, 7201 | No report | | 28 to 93 ms | 7.6 and 2.65 s | | 100% | | 7 s |
| New, 7201 | No report | | 33 to 98 ms | refused, 10.6 s | | 98.6% in the first 10 s | | 23 s |
| c1638c7, 7202 | 104k | 6.78, 1.09, 0.90, 0.49, 0.31 | 52 ms | refused, refused | 325 ms | 93.44% | 6 | 10 s |
| New, 7202 | 112k | 5.36, 0.95, 0.98, 1.35, 0.25 | **4.35 s** | 4.75, 5.2 s | 385 ms | 99.78% | 7 | 61 s |
| c1638c7, 7203 | 111k | 6.56, 0.99, 0.72, 0.44, 0.27 | 61 ms | 8.9, 10.6 s | 315 ms | 100% | 3 | 6 s |
| New, 7203 | 108k | 5.92, 0.96, 0.86, 1.25, 0.24 | **485 ms** | 10.2, 6.5 s | 390 ms | 100% | 5 | 2 s |

The timeout stopped both runs of the first pair while the oracle worked, so **their answers were not checked.** Their figures are from the progress lines of the first 50 measured seconds: the range of the alerts' p99 by 10 s, and the panels' worst.
The other four had no wrong answer, in the total, 775 to 892 positions and the rows of 11 to 16 answers each. They had no election. Their levels held, but for the log's length in c1638c7's last run, which rose 31%. Peak memory was 28.5 to 31 GB.

| Build, seed | The new dashboard's panels | Within 250 ms | Within their limits | p99 of those that summaries could serve | The warm-up's 204 first showings within 250 ms | Queries refused or timed out, with the warm-up |
| --- | --: | --: | --: | --- | --: | --: |
| c1638c7, 7202 | 15 | 0% | 0% | 3.1 s | 1% | 123 |
| New, 7202 | 15 | 0% | 20% | 540 ms | 7% | 6 |
| c1638c7, 7203 | 17 | 6% | 6% | 8 s | 0% | 100 |
| New, 7203 | 17 | 6% | 24% | 10.2 s | 5% | 105 |

- **Missed by the new build in both reports:** alerts' p99 and p99.9, panels, long panels and first showings. With seed 7202 it also refused a first-time query, and missed the share answered. c1638c7 held both limits on alerts.
- **Its alerts were slow in the first 10 measured seconds,** with a p99 of 4.65 and 1.46 s, where c1638c7 had 52 and 73 ms. Afterwards they had 28 to 154 ms.
- **The cost in all is the same.** Query nodes took 0.6 to 1.4 µs less, and compactors 0.8 to 0.9 µs more, against a bar of 0.25 for building summaries. My guess, not traced, is that they were still summarizing the history, which had been filled in a minute before. So these runs don't show what a settled cluster does.


## `steady`, c38e6cc6 against c1638c7

**The bar of 1.35 times the events per CPU-second is missed: by the medians the new build gives 0.87 times.** It held every limit in three runs of three.

```sh
timeout -k 20 250 standard --binary BUILD --seed 7301 --rate 800k --warmup 60s --duration 60s --dense 2m --history 10M --check-for 3s --cores 0-7 --gen-cores 16-31 --fill-cores 0-31
```

For lack of time **this is not the reference run,** which has `--dense 5m --warmup 90s`. Alerts' windows were only 76 to 84% full, and panels' 11 to 12%. Both builds still had the end of their cold start in the measured minute, and c1638c7 gave less than its usual 245k to 261k.

| Build | Events per CPU-second | Query, ingest, blob, compactor, log (µs) | Alert p99, all / ten largest | Panel p99, likewise | Long panel p99 | Acknowledgement p99 | Limits missed | Refused in the warm-up | The warm-up's 1,262 first showings within 250 ms | Peak memory | Stolen |
| --- | --: | --- | --- | --- | --- | --- | --: | --: | --: | --- | --: |
| c1638c7 | 186k | 2.53, 1.47, 0.56, 0.45, 0.31 | 99 / **134** ms | 95 / 120 ms | 98 ms | 345 ms | 1 | 87 | 28% | 24.5 GB | 39 s |
| New | 187k | 2.13, 1.46, 0.55, 0.87, 0.29 | 28 / 29 ms | 69 / 76 ms | 69 ms | 375 ms | 0 | 1 | 42% | 22.7 GB | 26 s |
| c1638c7 | 215k | 2.11, 1.35, 0.46, 0.40, 0.27 | 29 / 29 ms | 47 / 63 ms | 43 ms | 305 ms | 0 | 0 | 53% | 24.0 GB | 7 s |
| New | 207k | 1.88, 1.31, 0.50, 0.81, 0.26 | 32 / 30 ms | 94 / 89 ms | 96 ms | 355 ms | 0 | 0 | 39% | 22.4 GB | 7 s |
| c1638c7 | 224k | 2.03, 1.30, 0.45, 0.39, 0.26 | 23 / 32 ms | 40 / 58 ms | 40 ms | 305 ms | 0 | 0 | 45% | 23.2 GB | 16 s |
| New | 188k | 2.19, 1.38, 0.56, 0.86, 0.30 | 54 / 42 ms | 118 / 88 ms | 97 ms | 380 ms | 0 | 0 | 24% | 23.3 GB | 22 s |

No answer was wrong, in all totals, over 17,000 positions and the rows of 154 to 226 answers a run. Every level held, and there was no election. Retention took 0.05 to 0.06 µs.

| Bar | Result | |
| --- | --- | --- |
| 1.35 times the events, or 2.9 µs | 0.87 times, and 5.3 µs. The pairs give 1.01, 0.96 and 0.84. The new median is within c1638c7's range, so a loss is likely but not shown | **Missed** |
| Every limit, in three runs of three | Held, on these thinner windows | Met here |
| No query refused after the first 10 s | One long panel, between the 10th and 20th second of one run | **Missed** once |
| 1.9 µs over the write path, without summaries | Ingest, blob and log nodes alone take 2.1 to 2.3, as with c1638c7 | **Missed** |
| 0.25 µs to build summaries | Compactors take 0.41 to 0.47 more than c1638c7's in each pair. That was not profiled, and may include summarizing the history | **Missed** |
| 0.75 µs in query nodes | 1.88 to 2.19, against 2.03 to 2.53 | **Missed** |

Acknowledgements' p99 rose by 30 to 75 ms in each pair. In the last two pairs the panels' p99 was two to three times c1638c7's.
