# What warm queries still read from blocks, and the scan's kernels

**Problem.** `whale` missed both panel limits, `steady` and `rules` missed their goals for query nodes' CPU, and `hour` missed the panels' limit with warm dashboards.

**Result.** A warm query now seldom opens any block but the newest. **Still missed:** both panel limits in `whale`, and 1,000 rules for twice the CPU of 100. No run here shows that `steady` has reached 0.4.

All figures are single runs on an AMD EPYC virtual machine whose other cores were busy, sampled with `perf record -g`. "Half" is half the rate on four cores. Other changes landed between the runs, and the log nodes' cost moved by 15%, so only shares of a profile and counts are a change's own.

## Blocks on a warm query's path

| Found | Done | By itself |
| --- | --- | --- |
| A panel's window starts in a stripe of each shard, and in 40 to 250 blocks of late events. Fetching and decoding those was 85% of serving from views. Thin windows had hidden it. | The next **edge** is read into the flow between two refreshes, once for a dashboard (fda36e61). | `--rate 40k --dense 1h`: panels' p50 from 37 to 12 ms, p90 from 110 to 30, and p99 from 128 to **138**. Query nodes' CPU was level. |
| Two events in 100,000 are dated ahead. Compaction leaves them in 60 to 190 blocks, and half of all alerts have no upper bound. | The flow keeps them in one more segment. | With the edges, half of `steady` went from 23 blocks a query to 6. |
| One block failed every build of a tenant's alerts. | [WH1](bugs/wh1-a-pane-between-two-stripes.md) | Up to 130 ns an event, in the run that met it |
| After a delete, all panels waited while its rows were fetched: 0.6 to 1.5 s in `whale`. | They are fetched as each shard's search ends, and the delete waits half as long again (f534db0d). | In a test, the repair reads nothing from blocks that have vectors. Not timed alone. |
| To take one user out of a top N, a million groups were decoded and encoded again, if the pane had late rows. | Only the touched pages are merged with those (fde5ace0). | It took 41 ns an event in half of `steady`. Not timed after. |

An edge is found from the window's last stride, so a dashboard's first two showings, and one that comes at odd times, read blocks as before.
Keeping all rows ahead of each window's start needs no guess, but would take every row in up to three more times, at about 120 ns each. Warming only the cache of columns would leave each panel its 250 blocks to open. Neither was built.

In the first ten minutes of `hour`, the median of panels' p99 by 10 s fell from 232 to 98 ms. For alerts it stayed at 40 ms, but its 90th percentile **rose from 102 to 148**. That run had noisier cores, and I did not trace whether reading edges has a part in it.

## Kernels

| ns a row, alone | Before | After |
| --- | --: | --: |
| Raising a sketch's register, among 40 groups. Go compiles the `max` of two bytes to a branch. | 5.6 | 1.4 |
| Adding to one of a million sums, after prefetching the chunk's. Huge pages gave 4.5. | 4.7 to 6.6 | 3.0 |
| Looking up a string's hash, by `VPGATHERDD` | 0.6 to 1.1 | 0.4 to 0.6 |

Extremes also drop their losers with one test of codes, a chunk within one run of a clustered key is one group, and later terms of a filter, counts of few groups and divisions use AVX-512.

| CPU ns a row, side by side | Before | d0d9316a |
| --- | --: | --: |
| `BenchmarkNewDashboard` over kept rows: mean, worst of 12 | 27, 56 | 21, 41 |
| over blocks | 34, 60 | 31, 54 |
| `BenchmarkFlow`, folding | 160 | 147 |
| `BenchmarkFirstTime` | 3.3 | 2.8 |

I expected half. On a node the columns are cold, and a gather waits for memory as long as a plain loop does. Half of `steady` cost query nodes 1.79 µs an event before and 1.75 after, in a run that logged each query and whose log nodes cost 15% more.
Its profile is flat: answering 264 ns, requests 251, intake 205, folding 193, Go's scheduler 178, RPC 103, slices 95 and fetching 79.

## The roofline of a new dashboard

In `whale` it covers about 330M rows, and 5.5 cores are free. 250 ms leave 4 ns a row for 15 panels.

| | ns a row | Wait |
| --- | --: | --: |
| Every row in memory, at 1 ns for each panel | 15 | 0.9 s |
| The same with today's kernels | 21 | 1.3 s |
| The older half from blocks, at 31 and 10 to fetch | 31 | 1.9 s |
| Measured on 5ef34b75: an ordinary dashboard | 26 | 2.3 s |
| One with a top ten of all users, and their distinct counts | 160 | **12 s** |

So an ordinary one is near the floor of a scan, and the limit needs four to eight times the cores. The second took 5.5 s at half size with the new kernels, at about 90 ns a row. A quarter of that merges the passes' results, each with 400,000 groups. Giving each core a minute of its own would spare it, and is untried.
At half size on the last build two new dashboards took 2.6 and 3.0 s. No other panel took over 210 ms, with two deletes in the run, and alerts' p99 was 44 ms. Few refreshes fall just after a delete, so that shows little.

A delete still spoils the sketches in which its user holds a register, and building those again took 8 to 15 CPU-seconds on 5ef34b75. A count and a runner-up for each register would make them subtract exactly, at four times their memory. It was not built.

The oracle has now checked `whale` at full size, on 5ef34b75 with `--check-for 60s`: every position, the total, and the rows of 25 answers of all ten kinds. None was wrong. The check took 190 s on four cores.

## Rules

With 1,000 polled rules at 100,000 events/s, query nodes took 4.1 ms for each query. 2.0 of that was the request, its wake-ups, RPC and the collector, 0.8 answering and 0.5 folding. The whole of 100 rules' load comes to about 1.4 ms by the same measure.
So the requests alone take more than the goal leaves, and I changed nothing there. That run held every limit. So did 170 real rules every 10 s at half size, at 5.0 µs an event, though the ten largest tenants' panels took 246 ms.

Half of `varied` held every limit, with alerts' p99 at 39 ms and panels' at 60. Its cold start ended 20 s before the warm-up did.

## Checks

The fuzzers found two bugs in the early rows before they landed: times were read from the previous block, and a delete by a field that the rows lacked did not drop them. On fde5ace0 they passed 30 new seeds each.
The audit once missed the planted bug in a sweep's merge of parallel passes, since few panes come that way. Those now have a turn of their own, and it is found within 8 audits. All 21 planted bugs are caught.
