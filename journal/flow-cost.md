# What an event costs a query node

**Problem.** In the full-size `steady` run, query nodes took 2.0 to 3.8 µs an event, and nobody knew why runs differed. The goal is 1.4, which is 0.4 of ab18a17.

**Result.** 1.63 µs with every limit held, so the goal is **missed**. That includes the work on [builds and slices](builds.md). The cluster does **not** get through its cold start in time on 5 cores and 24 GB.

All figures are single runs of `bench/standard --rate 800k --dense 5m --history 10M --warmup 90s --duration 60s` on eight cores of an EPYC virtual machine, whose other cores were busy.
Stacks were sampled with `perf record -e cpu-clock -g` and sorted by cause.

## Why runs differed

The first builds over 305M rows filled all eight cores for 80 of the warm-up's 90 s. Backfills and slices wait while a node is short of processors, and the heap shrinks after them.
So a run cost 2.0 or 3.8 µs by how much of those fell into the measured minute. In a quiet ten seconds the same build took 1.3.
Panels took seconds when a large tenant's windows passed 100M rows and turned to `approx_*`, and while the slices' backlog had every core. Deletes were 8 ns.

| ns an event | f42164c | 06df0d1e | and 6ed35fa5 | c0a018c0 |
| --- | --: | --: | --: | --: |
| Slices | 635 | 296 | 207 | 281 |
| Answering from views | 320 | 243 | 220 | 215 |
| Intake | 235 | 188 | 183 | 177 |
| Folding | 350 | 197 | 197 | 174 |
| Rollups and consolidation | 50 | 60 | 37 | 28 |
| Builds | 197 | 52 | 50 | 25 |
| Backfills | 142 | 0 | 0 | 0 |
| First-time scans | 112 | 85 | 74 | 64 |
| Fetching, and RPC | 240 | 198 | 160 | 175 |
| HTTP, planning, standbys | 225 | 208 | 238 | 191 |
| Collecting and returning memory | 220 | 88 | 57 | 88 |
| Go's scheduler | 105 | 99 | 95 | 89 |
| The rest | 158 | 126 | 154 | 114 |
| **All** | **2,989** | **1,840** | **1,672** | **1,621** |
| Of that, the kernel | 451 | 348 | 200 | 203 |
| and of that, page faults | 165 | 150 | 18 | 12 |

The first and last runs had seeds of their own. No function is now over 3% of the whole, apart from system calls and wake-ups.

## What gained

`BenchmarkFlow` in internal/engine appends and folds five tenants' segments. Its runs on busy cores differ by a fifth, so small changes were timed by alternating them for each segment in one process.

**A many-valued field is numbered once.** Its codes in kept rows are the node's dictionary's numbers (block/lexicon.go), and that dictionary keeps keys of up to 11 bytes in its slots: one miss where there were three.
Folding went from 210 to 158 ns a row, and a kept row from 35 to 28 bytes. Dictionaries doubled, from 0.7 to 1.3 GB. A flow goes back to strings of its own if a field is nearly unique, or the dictionary half full.

I overlooked that the strings then lie all over memory. `IN` and `LIKE` on kept rows became three times dearer. A list is now tested by codes, in half the old time, and other strings are fetched together. `LIKE` is still 20 ns a row where it was 12.

**The heap's goal falls slowly.** It had followed `/gc/scan/total`, which counts garbage too, and so rose through each cycle and fell after it. The runtime returned memory, and faulted it in again.
Page faults and `madvise` went from 175 to 35 ns an event. After a peak, memory now comes down over minutes.

**Kernels.** Sums in plain words, AVX-512 for selecting rows and splitting decimals, extremes without a division, and reused pages for percentiles took folding from 158 to 150 ns, and first-time scans down by about a quarter. Looking up few groups sixteen at a time gained 3% more.

## What lost

| Tried | Commit | Why it went |
| --- | --- | --- |
| Huge pages, again | 4eca29e6 | This host takes free pages back, and a fresh huge page cost three times as much for each byte. The cold start's page faults took 96 CPU-seconds, and 31 without. Steady runs showed no gain. |
| Prefetching a scan's next chunk | 4b772026 | No change, within 1% |
| `VPGATHERDD` for groups of many values | | No change beside the lookup of few |

States shared between views, panes updated in place and a lasting cube were not built. By the profile, each would save under 3% here: folding is a ninth of the whole.

## Short of cores or memory

On five cores, with 10 GiB for each query node, the first builds were still under way after 150 s, and eight limits were missed at a peak of 26 GB. A cold start takes about 270 CPU-seconds beyond the steady load, and five cores spare 150 in the warm-up.
Each rule and each dashboard reads the same five minutes for itself. On eight cores the peak is 31 GB, half of it the cache of those blocks. Reading them into the flow first would spare both, but a flow can't add a field to rows that it has.

On twelve hosts, one query node at its budget of 8.3 GB tipped over for good. Reading the code showed two ways in which a lack of memory made for more scans: open segments were cut to a few megabytes, and large panels were shed by a stale saving.
Both are mended, and a host's query node now gets half of the host. **The collapse was not reproduced,** so its cause is not known. One tenant at 200,000 events/s on 2 GiB, where its rows don't fit, ran once on each build, side by side on four cores each.
Alert p99 was 166 ms before and under 100 ms after, and the panels of new dashboards took 7.3 and 6.2 s. Neither run shed a view. The second also missed the level of live blocks.
Rows that can never reach their windows' start still take up to 42% of the budget from the cache. Giving them up early is untried, since a brief burst would look the same.
