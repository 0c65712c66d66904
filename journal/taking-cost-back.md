# Taking the write path's cost back

**Problem.** In [`steady`](runs/reference-after-table-views.md) the write path took 2.99 µs an event, where c1638c7 took 2.41. And `fleet` [saved a quarter of its capacity under overload](fleet-collapse.md), and held thousands of elections after its start.

**Result. Blob and log nodes are about 8% cheaper, which is 2 to 3% of the write path. Summaries cost nearly what they did, and no bar is met.** An overloaded cluster saves about half of its capacity. A large start has fewer second elections, and once had none.

**Method.** All runs had six cores of a 32-core Intel virtual machine, whose load was between 40 and 220. The same build differed by a fifth from one run to the next. So two builds ran side by side, and all roles were sampled by core, with the kernel. No run that reached its check had a wrong answer.

```sh
standard --binary BUILD --seed SEED --rate 250k --query-scale 0.3 --warmup 60s --duration 50s --history 2M --check-for 1s
```

## Why it got dearer

| One pair, µs an event | c1638c7 | 5a4393db | The difference |
| --- | --: | --: | --- |
| Ingest | 2.40 | 2.36 | None. No function differs by more than the noise |
| Blob | 0.74 | 0.81 | Over half is the cache of fresh blocks, which copied each into new pages. A quarter is more reads from the disk |
| Compactor | 0.64 | 0.95 | Summaries, of which making tables is four fifths. Merging is the same |
| Log | 0.56 | 0.53 | None |

**Ingest's 0.15 µs of the reference runs was not reproduced.** Two clusters side by side slow each other alike. So one guess is that ingest loses only to busier neighbours on its caches, or to the tick's bursts. That was not tested.

A row takes 240 to 310 ns to tabulate on this machine, and about 145 more for writing and merging its summaries. Numbering classes is a third of the first, and the four tables of distinct users a quarter. No other part has a tenth.

## What changed

| Change | By itself |
| --- | --- |
| A blob node's cache reuses its buffers | In one profile, puts took 790 samples for 886, of a blob node's 3,358 |
| Blob and log nodes get 0.25 ms of timer slack | In that profile the runtime's monitor took 268 samples for 434 in blob nodes, and 186 for 265 in log nodes. A lone sender's median wait was 5.0, 4.6 and 3.6 ms, against 10.5, 5.3 and 5.5 |
| Four rows' classes are looked up at a time | That loop took 462, 334 and 325 samples for 531, 417 and 528. It is about 5% of tabulating |

| Three pairs, µs an event | 5a4393db | 500de877, or nearly |
| --- | --- | --- |
| Blob | 0.61, 0.63, 0.77 | 0.56, 0.58, 0.70 |
| Log | 0.43, 0.48, 0.54 | 0.40, 0.43, 0.50 |
| Ingest | 2.03, 2.12, 2.44 | 2.02, 2.12, 2.44 |
| Compactor | 0.71, 0.67, 1.00 | **0.86, 0.83,** 0.80 |

The compactors' row says nothing. The largest tenant gets its first summaries in the last seconds of such a run, and reading its history is 0.2 µs for each event of the run. In the first two pairs only the new build's profile has the learning of its tables.

One last pair set the new build against c1638c7: ingest 2.08 for 2.18, blob 0.56 for 0.59, log 0.38 for 0.48, and compactors **0.73 for 0.59**. In so short a run few rows have summaries, which flatters the new build. The reference run was not repeated.

## Overload

This is an eighteenth of `fleet` on two cores, with 12,500 batches a second. It saved all of 4,670 with 1.6 cores, so its capacity is about 5,500.

```sh
standard --rate 2.2M --event-scale 0.02 --query-scale 0.01 --history 100k --send-every 250ms --warmup 10s --duration 35s --cores 0-1 \
  -- --shards 900 --log 3 --blob 3 --ingest 4 --query 4 --compactor 2 --retention 1 --memory 256MiB
```

Each ingest node got 300 to 600 new connections a second, and net/http served the first request on each, for a fifth of the node's time. **During an overload the door now takes first requests too.** In turn, that saved 2,950, 2,820 and 2,610 batches a second, against 2,150, 2,530 and 2,700. The timer slack came with it. **The bar of 90% is missed.**

- A refusal at the door takes 42 µs, and a batch about 145. With two refusals for each batch, about two thirds of the capacity is the most that refusing can save. More would need requests to be left unread, which shuts out probes and other tenants.
- The node closes few connections itself. But the benchmark's client closes all of its idle ones after any error, so a hundred evictions became 1,500 new connections.

## Elections

This is 8,193 logs on 12 log nodes and 136 processes, which gives a log node a third of the cores that it has in `fleet`.

```sh
standard --rate 12M --event-scale 0.005 --query-scale 0.05 --idle --warmup 3s --duration 3s \
  -- --shards 8192 --log 12 --blob 16 --ingest 16 --query 80 --compactor 8 --retention 4 --memory 256MiB
```

There were two causes. A node that was late for its own work called itself slow, and handed over all of its logs. And a founder that fell silent for 1.4 s was passed over in the first elections, and then took its logs back.

| Build | Nodes that called themselves slow, in each start | Elections past the first |
| --- | --- | --- |
| 5a4393db | 3, 2, 2, 4, 1, 2, 3, 1 | 3,904, 933, 794, 5,790, 891, 3,575, 2,449, 868 |
| No node is slow while it founds logs or has many elections | 2, 0, 0, 1, 1 | 4,542, 3,300, 3,290, 803, 4,239: **no gain** |
| And founders wait 6 s for a silent peer | 0, 0, 0, 0, 1, 0 | 2,461, 0, 1,163, 12, 3,379, 84 |

**The bar of none is met in one start of six.** What is left is a node that falls silent just after the founding, when all clients subscribe. A longer wait there would slow every failover. The whole `fleet` was not run.

## An idle fleet

A quarter of `fleet` idled at 1.35 cores, so **the bar of 4 for the whole is still missed,** and nothing was changed. Of its query nodes' time, the scheduler and the runtime's monitor are 36%, the benchmark's own reading of `/metrics` 13%, saving the logs' positions 5% and the flight recorder 3%. Log nodes spend a fifth on sending frames. No one timer has more.

## What lost

**Profile-guided optimization, [again](write-path-cost.md#what-did-not-pay).** The profile was of all roles under the standard load, and under one tenant's small batches. In one pair on `--varied`, it gave 82,500 events per CPU-second against 87,300 without, and ingest was the same. Its first build took 8.8 CPU-minutes. No profile is committed.

These were weighed, and not built:

| | It could gain | Why not |
| --- | --- | --- |
| Other settings for the collector | 1% of a compactor or a blob node | Its workers take no more |
| Hashing each window just before it is parsed | 2% of ingest | Only batches of thousands of events gain |
| Summarizing a merged block from memory | 1% of the write path | It needs a cache |
| Summaries only for larger datasets | Much, in a short run | A dataset that is kept for weeks passes any such size |

## Checks

The checker's `write-flood` reaches the door's first requests: a build that counted them saw 690 in one run. That run failed the promise `fresh`, as did a second, and so did 5a4393db with the same seed. Its query nodes had 128 MiB, and still refused a third of all queries 20 s after the last flood. No answer was wrong. The shorter form that CI runs passed with a new seed.

```sh
go run ./test/check --seed 13024 --duration 40s --hold 1s --rate 1000 --shards 6 --nodes 3,3,2,2,2,1 --memory 128MiB --faults write-flood,kill --no-erasure
```

The last build passed seed 4891 on 24 shards, with `--duration 0s --faults kill,kill-sequencer,pause,empty-disk,cut-minority`. Four earlier tries with that seed met their time limit before a verdict: one on 64 shards, which overloaded its query nodes, and three while the machine's disk took seconds for an fsync.
The checker is not known to reach the rules for founders and elections. Three scripts in the simulator do.
