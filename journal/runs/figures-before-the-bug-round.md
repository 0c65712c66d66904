# The manual's figures before the bug round

These stood in docs/performance.md until the speed work that followed fe104f07. They are of the builds that they name, or of others from before 8d5259aa.

## Reference runs

[bench/README.md](../../bench/README.md#reference-runs) has the commands. They ran on a 32-core AMD EPYC virtual machine, with three fsynced copies and every role's CPU counted.
Alerts' windows were full, but outside `hour` **panels' were only a quarter full,** which flatters them. [The journal](reference-after-ab18a17.md) has each run.

| Run | Build, runs | Cost | Waits |
| --- | --- | --- | --- |
| `steady` | e0b611f7, [three](reference-after-cold-start.md), beside a `whale` | **219k, 209k and 155k events per CPU-second.** In turn with them c1638c7 gave 217k, 217k and 181k. Of the median's 4.8 µs an event: query 2.0, ingest 1.4, compactor 0.6, blob 0.5, log 0.2. 33 GB | Every limit held in two, on 8 cores, with alert p99 at 24 and 25 ms. **The third missed the ten largest tenants' long panels. Each run refused queries in its warm-up** |
| `steady` on 5 cores | 1ca95ca, three | 157k to 170k, in 21 GB | **Seven or eight limits missed** |
| `whale`, with 70 s measured | e925f319, [three](reference-after-table-views.md). [Three of e0b611f7](reference-after-cold-start.md), which keeps table views only on demand, were cut off before their figures | **90k to 106k events per CPU-second,** beside c1638c7's 136k and 142k | **Panels' p99 was 1.34 and 4.55 s, and one run refused them. Alerts' p99 was 66 to 228 ms,** beside c1638c7's 48 and 54 |
| `varied` | a8d38bd, three | 103k to 124k, in 41 GB | Every limit held in all three, with alert p99 at 58 to 67 ms |
| `rules` with `--real-rules 170` in place of `--rules` | 461a5fd, three | Query nodes 5.5 to 6.4 µs an event, **beside ab18a17's 5.2 to 6.1** | Every limit held in all three, with alerts' windows 93% full |
| `rules` | e494473, three | Query nodes 4.8, 6.7 and 13.9 µs an event | Every limit held in one run. **On a crowded host, alert p99 was 720 ms in one, and 3% of queries were refused in another** |
| `hour` | a123429, one of only 18 minutes, on a memory disk | 129k events per CPU-second | Every limit held, with alert p99 77 ms and panels' 234. **Memory rose 16%** |
| `fleet`, on 26 cores, for two measured minutes | e57982c5, [one](the-whole-fleet.md) | All cores full | **A fifth of the batches were saved, and alerts' p99 was 4.1 s** |
| Two fifths of its load, on the same processes, for one minute | e57982c5, one | 21 cores, and **755 µs a batch** | All answered. **Alert p99 156 ms, panels' 400 and acknowledgements' 590** |
| `fleet`, idle, on 26 cores | [Three](../fleet-collapse.md) | **5.3 to 6.4 cores** | Serving after 18 to 24 s, and set up after 33 to 49. **Thousands of elections followed the start** |

**There are no current figures** for isolation from a burst or a monstrous query.

`go run ./bench/fleet burst --cores 0-7` doubles a dataset's partitions under 50 times its load. In one run on crowded cores **it [reached only 1,024 of 8,192](../fleet-upkeep.md#the-burst),** with 84% of batches served.

Making summaries takes about 280 ns an event in a shard that gets 100,000 events/s, and 430 in one that gets 9,400, by one run of `go run ./bench/summaries` on a busy EPYC.

## Three zones

`bench/standard` against twelve AMD EPYC virtual machines of 6 cores, with no TLS. These are one run each, with **alerts' windows at most 55% full,** and with up to half of some hosts' time stolen. Nothing was wrong, lost or doubled through a hung disk, a cut zone, losses of power and an upgrade. [The journal](faults-on-real-machines.md) has each run, and [those of earlier builds](zones-on-real-machines.md).

| Events/s | Build | Result |
| --- | --- | --- |
| 5.6M, the target's rate for each core | 76604a7c | Hosts 49 to 78% busy. **Alert p99 160 ms at best. A zone's cut was not over 45 s after it had healed** |
| 2.8M | cf382165 | Hosts a third busy. **A zone's cut failed 14% of the requests of 10 s.** Its loss of power failed none |
| 2.8M | 02e62e57 | Alert p99 28 to 91 ms in 17 of 19 periods of 10 s, and **otherwise up to 230** |

## At full size

`bench/standard` against virtual machines of 8 cores in three zones, on a tunnelled network with no TLS. These are one short run each, with 10 to 19% of the machines' time stolen. Nothing was wrong, lost or doubled. The journal has the commands, [for 64 hosts](where-the-time-goes.md) and [for 18](levelling-off.md), and says where the time went.

| Hosts | Events/s, and for each core | Build | Alerts' and panels' windows | Result |
| --: | --- | --- | --- | --- |
| 64 | 20M, 39,000 | 81aeed14 | **64 and 9% full** | All answered, with hosts 40% busy. **Alert p99 142 ms, acknowledgements' 520 ms, and the ten largest tenants' panels 400 ms** |
| 18 | 6M, 42,000 | faf309f3 | 99 and **16% full** | All answered, through the kills of a query node and a log node, with hosts 38% busy. **Alert p99 270 ms, panels' 485 and acknowledgements' 750** |
| 64 | 40M, 78,000 | e0b611f7 | **59 and 8% full** | 39M saved for 220 s, with hosts 76% busy and 130k events per CPU-second. **Alert p99 up to 9 s, and up to 5% of requests failed. After a query node was killed, two thirds failed** |
| 18 | 16M, 112,000 | faf309f3 | **49 and 7% full** | Nearly all events were saved. **After three minutes, over half of the requests failed** |

One tenant was run with `--whale` on twelve such hosts, from a cold start of 97b7fbaf, and its answers were not checked. At 1.5M events/s all was answered, with **alert p99 73 to 162 ms and panels' 310 to 900 ms.** At 4.7M, **3.7 to 4.3M were saved and most queries refused.**

## Long histories

[`bench/weeks`](../../bench/README.md#the-cost-of-history) ran on 8 cores of an AMD EPYC, with one copy on a memory disk. These are one short run each of 5a4393db, and one of c1638c7. No answer was wrong. [The journal](weeks-of-history.md) has the rest.

| Rows of history | 126M, c1638c7 | 126M | 504M | 1.5 billion, with compactors still behind |
| --- | --: | --: | --: | --: |
| Alerts' p99 | 46 ms | 33 ms | 43 ms | **200 ms** |
| Panels' p99; long panels' | **840 ms; 2.4 s** | **395 ms; 2.2 s** | **540 ms; 2.9 s** | **720 ms; 30 s** |
| The refresh after a delete, p99 | **3.4 s** | 76 ms | 87 ms | **21 s** |
| A long panel that summaries serve, CPU-seconds | 1.6 | 0.47 | 0.09 | At least 1 |
| Three that they don't, shown twice, ns a row | 202 | **339** | **291** | |
| A lone delete and those panels' next refresh, ns a row | 18 | **38** | **37** | |

## Incidents

`go run ./bench/standard --real-rules 3 --disturb KIND@…`, mostly on 3 or 4 cores that were 33 to 72% busy, with thin windows. These are one to three runs each, of several recent builds. The journal has the flags and all runs, [of incidents](../waiting-for-views.md#runs), [hosts](../incidents.md#warm-queries-and-a-crowds-turn), [zones](../zones.md#a-zones-return) and [cold starts](../settling.md#runs).

| Kind | Result |
| --- | --- |
| `crowd` | No rule `unknown`. [On 57M rows](../shared-scans.md) it gets **47%** of its panels in time on a crowded machine, and **78%** where nodes count only the cluster's own load. **Some time out** |
| `scoped-crowd` | 96% of its panels come within 1 s, where nodes count only the cluster's own load |
| `incident` | No rule `unknown`. **The crowd gets 6%, and 14% of the run's batches were refused or not sent** |
| `overload:5` | No rule `unknown`. Back in 2 to 8 s |
| `ramp` | Every limit held to **63, 67** and 79% busy. **The latest build's one run, on a crowded machine, missed at 28%** |
| `restart`, `add`, `drain` | No failed request, and no limit missed |
| `slow` | **Alerts back in 7 s** |
| `kill:query` | Back in 1 s on three hosts, and **in 35 s** for the busier of two nodes at 800,000 events/s |
| `kill:all-query` | **Back in 57 s, and once not within 52** |
| `kill-zone`, `lose-zone`; `cut-zone` | Back in 2 or 3 s; **in 7 to 15 s. A zone's return can miss limits for 13 s** |
| `outage` | **Alerts back in 35 to 45 s** |

## Each way in

Ingest nodes' CPU in µs an event, in compressed batches of 5,000, by `go run ./bench/protocols` on two cores of an AMD EPYC. These are [medians of three runs](../write-path-floor.md#the-protocols).

| Events | NDJSON | Arrow | `_bulk` | Loki | Loki's JSON | OTLP logs | OTLP spans | OTLP's JSON |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Narrow | 1.0 | 1.3 | 1.3 | 1.2 | 1.3 | 1.3 | 1.8 | 2.0 |
| Wide | 7.9 | 8.3 | 11 | 11 | 12 | 8.6 | 11 | 23 |

Ingest, log and blob nodes together for [Kafka](../../docs/reference/kafka.md), with the standard load's events, over three runs of each in turn by `go run ./bench/kafka`. The cluster had four cores of an AMD EPYC, and its data in memory.

| Flags | NDJSON | Kafka | The feeder itself |
| --- | --- | --- | --- |
| `--rate 100000 --duration 12s` (20 partitions) | 2.3 to 2.5 | 2.1 to 2.3 | 4.8 to 5.5 |
| `--rate 5000 --partitions 32 --duration 10s`, nearly idle | 38 to 40 | 25 to 28 | 43 to 54 |

## Against ClickHouse

One run of [`bench/peers`](../../bench/README.md#searching-logs) for each row, and three for the last, with ClickHouse 26.7 in the same sitting on four cores of an AMD EPYC. The third shared its cores. Shardlog's bytes include its indexes.

| Events | Bytes an event | ClickHouse's, without and with indexes | CPU as a share of ClickHouse's: mean, worst |
| --- | --: | --: | --- |
| 10M narrow | 19.2 | 20.7 without | Q1 to Q8: 0.23, 0.57 |
| 3M with long messages | **79.4** | 73.2, 78.9 | Searches: at most 0.25, 0.57 warm, and **1.23, 4.1 cold** |
| 3M standard | 21.2 | 24.6, 26.2 | An id and a service: 0.19, 0.27 warm, and **1.9, 3.6 cold** |
| 272,000 real log lines | 28.2 | 26.9, 30.6 | Searches: at most 0.25, 0.57 warm, and **1.0 to 1.2, 2.2 cold** |

Cold is the first query after the query nodes restart. Its worst case is one small service. [The journal](../cold-searches.md#against-clickhouse) has each search.

## Against Prometheus

`go run ./bench/metrics --history 8m --live 30s --refreshes 2 --query-time 1s` sends a million series that churn. Each system had six cores of a quiet AMD EPYC, and ran three times. Shardlog keeps three copies, and Prometheus one. [The journal](metrics-beside-prometheus.md) says what limits each figure.

| | Shardlog | Prometheus 3.15.1 | Prometheus 2.42 |
| --- | --: | --: | --: |
| CPU for a sample as they are scraped, all roles | 4.2, 3.6 and 3.8 µs | 13.9, 16.1 and 15.6 | 18.0, 18.6 and 21.7 |
| Bytes a sample in one copy, after about 9 minutes | 4.7, 4.1 and 4.0 | 6.3, 6.2 and 7.1 | 6.3, 6.2 and 7.1 |
| The same after 30 minutes | **3.4, 2.0 and 3.5** | | |
| Ten panels, every step evaluated | **1.27, 1.17 and 1.08 s** | 1.24, 1.13 and 0.94 | 1.88, 1.98 and 2.09 |
| A query of a few series | **1 to 2 ms, and 5 to 39 at a refresh** | 0.5 to 0.6 | 0.5 to 0.9 |

With 150,000 series a sample takes 12 µs against Prometheus's 14, since the idle cluster is over half of that. A thousand rules over 300,000 series take 3.7 ms for each evaluation, against 5.1. Those two ran once, on three shared cores.

## Metadata

Metadata, by one run of `go run ./bench/history` at 8aee547, on three cores of a busy AMD EPYC:

| | |
| --- | --- |
| An idempotency key, [at a later build](../receipts-once.md) | 46 bytes on each log replica, and 41 in a receipt file |
| A live block | 105 bytes in each replica and reader, and 61 in a checkpoint |
| A copy in a blob node's index | 78 bytes, or 176 if it has a file of its own |
| Taking over a shard of 16,000, 125,000 or 500,000 blocks | 39, 158 and 424 ms of CPU |
| Starting a blob node from the page cache | 1.1 s with 100,000 files, and 22 s with 4 million small copies |
