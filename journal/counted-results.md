# Counting the rows behind extremes and distinct values

**Problem.** [DP1](bugs/dp1-a-delete-stalls-panels.md): after a delete, a large tenant's panels waited for seconds. A trace of each step showed that finding and subtracting the rows was quick.
But hundreds of panes could not tell [what was left](taking-rows-out.md), and were built again from blocks. Panels that refreshed meanwhile waited for that.

| Spoiled | Why |
| --- | --- |
| Nearly all panes of `count(DISTINCT host)` | Nothing said whether a host had other rows. |
| Up to two thirds of those of `approx_count_distinct(user_id)` | The user may have held a register. One with a high rank does so in every pane. |
| One or two of each view of `min` and `max` | A deleted row had the extreme, mostly beside others. |

**Floor.** The deleted rows' pages must be fetched, which took 0.15 to 0.4 CPU-seconds and happens while the delete is only announced. Then 200 to 300 MB of panes are copied, which I put at 0.05 s.

## Options

| | |
| --- | --- |
| Build the panes again while the delete is announced | It hides the wait only if that ends within seconds, and costs as much. Not built. |
| Search blocks for other rows with the register or value | It still grows with the window, and a user's hosts cover most rows. Not built. |
| Keep exact sets behind sketches | Fields too large for a dictionary are why sketches exist. Not built. |
| **Count the rows** (a5e923a6) | Chosen. |

Only views' own plans are **counted.** Panes, slices and helpers' replies carry the counts, and a query's merge passes over them.

- **A register** has how many rows have its rank, and the next lower rank. It falls to that when they go. That rank's own rows are unknown, so a second delete of the same register's holder spoils the pane.
- **An exact count** has the rows of each group and value, for up to 16,384 values. Past that it still relies on the delete naming the value.
- **An extreme** has a lower bound of its ties. A scan stops counting at 1,024, so that a constant column stays quick.

## Figures

`bench/standard --whale --rate 40k --dense 1h --history 1M --warmup 100s --duration 150s`, one copy, with 150M rows and full windows. The cluster and the generator shared four cores of a busy AMD EPYC. Each run has four deletes of 900 to 1,900 rows, and no answer was wrong.

| Seed | Build | Panes spoiled by each | CPU-seconds of builds in the next 10 s | Repair, s | Panels' p99 |
| --- | --- | --- | --- | --- | --: |
| 7107 | a8d38bdd | 137, 367, 246, 211 | 2.4, 10, 2.6, 2.0 | 0.12 to 2.7 | 14.8 s |
| | Counted | 0, 0, 0, 0 | 0, 0.6, 0.5, 0.5 | 0.12 to 0.18 | 8.9 s |
| 7108 | Counted | 0, 0, 0, 1 | (6.9), 0, 0, 0 | 0.15 to 0.26, (0.48) | 3.9 s |
| | a8d38bdd | 196, 333, 611, 357 | (13.6), 9.0, 9.4, 8.4 | 0.07 to 0.13, (0.47) | 2.5 s |

Figures in brackets overlap first builds. **The p99 is that of the new dashboards, and still misses its limit.** Few refreshes fall just after a delete, so these runs show the work that is spared, and not the waits. `hour` was not run again.
At 250,000 events/s with `--dense 7m`, three repairs took 0.16 to 0.26 s.

**The price.** In the second pair new dashboards took 3.9, 1.7 and 1.2 s, against 2.9, 1.5 and 1.0, on busier cores: the generator cost 22% more too. One warm refresh also took 0.9 s, with no delete near. In three pairs of `BenchmarkFlow`, folding went from 152, 144 and 126 ns an event to 158, 144 and 141.

| `BenchmarkDistinct`, one run | Plain | Counted |
| --- | --: | --: |
| Adding a row, ns | 2.4 | 3.7 |
| Encoding, µs | 0.2 | 8, or 74 without AVX2 |
| Merging into a view's result, µs | 4 | 15, or 55 |
| Bytes | 16,386 | 33,236 |

## What failed

- **Writing each count with its group and value** took five bytes, and results grew too large to be saved. A test of slices caught it. Counts now follow the sets' order, and take one.
- **Registers can't show that they have just over 2,048 values,** below which a scan would keep tokens. Among 50 services one is often there, and five or six panes a delete were still spoiled. A counted sketch now keeps tokens up to 2,304 (ed0d073a).
- **One search for all of a burst's repairs** (b4b8921c, removed in b52f7e06). Each row came with the delete that hid it. Over 400M rows, 300 deletes then had a third fewer rows read, but cost no less: 25, 25 and 26 CPU-seconds against 33, 27 and 23, where a first build takes about 3.
  The widest pane loses over a million rows, more than a repair may hold, so it was searched and then built again anyway. The next try should subtract from a wide pane in parts. The fuzzers reach overlapping searches only with `repairTurn` at zero and a small `searchRows`.

The new fuzzer also found that `min` of a formula kept whichever came first of an integer and an equal `double precision`. It now keeps the same one in any order.

## Checks

The fuzzers of views passed 30 new seeds, and 22 more with the shared search, and those of subtraction 120. A bug was planted in each of the three aggregates, and the audit found each within 11 audits.
It first missed the exact count's in 250, since the general stage seldom takes a value's last row. Distinct counts now have a stage of their own.
