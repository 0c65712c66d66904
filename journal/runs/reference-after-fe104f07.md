# Reference runs after the speed work

11 January 2027, on a virtual machine of 32 AMD EPYC cores that ran nothing else. fe104f07 and the new build ran in turn, three times each, with the flags of [the reference runs](../../bench/README.md#reference-runs) and three copies. Panels' windows were at most a quarter full. No answer was wrong, though the oracle had only 2 s to recompute rows.

## `steady`, and the burst

Each run of `steady` was followed by `bench/fleet burst --cores 0-7`. No run waited over 6 s for its host's processors.

| `steady` | fe104f07 | dabc91d5 | Bar |
| --- | --- | --- | --- |
| Thousand events per CPU-second | 154, 209, 192 | **231, 244, 243** | 1.4 times |
| Query nodes, µs an event | 3.32, 1.89, 1.90 | 1.66, 1.47, 1.53 | |
| Ingest nodes | 1.38, 1.32, 1.40 | 1.38, 1.34, 1.31 | |
| Compactors | 0.76, 0.73, 0.93 | 0.55, 0.60, 0.57 | |
| Blob nodes | 0.70, 0.55, 0.63 | 0.46, 0.43, 0.44 | |
| Log nodes | 0.27, 0.25, 0.28 | 0.24, 0.22, 0.23 | |
| Limits missed | 0, 0, 0 | 0, 0, **1** | 0 |
| Requests that failed, the warm-up included | 1,440, 361, 76 | 0, 0, 0 | 0 |
| Alerts' worst p99 in 10 s of the warm-up, from 10 s on | refused, 9.6 s, 3.0 s | 0.35, **1.24,** 0.12 s | 1 s |
| First showings within 250 ms in the warm-up, % | 1, 10, 7 | 34, 45, 42 | |

The medians differ **1.26 times,** and the best runs 1.17 times. Much of that is a cold start that now ends within the warm-up. On another such machine earlier that day, 8d5259aa gave 226 and 231 thousand, and [241 and 243 with a profile alone](../profile-guided-builds.md). So the gain in settled cost is small, and within what machines differ by. Ingest's gain of a seventh on crowded cores did not show here. The miss was the ten largest tenants' panels, at 255 ms.

| The burst | fe104f07 | dabc91d5 | Bar |
| --- | --- | --- | --- |
| 8,192 partitions after | never, three times | 25.2, 24.9, 25.5 s | 30 s |
| Batches served, % | 85, 86, 86 | all | 99 |
| Deletes served, of 175 | 158, 153, 154 | all | 99% |
| Deletes' p99, s | 12.5, 13.2, 13.6 | 12.3, 10.7, 14.3 | |
| Every event queryable within, s | 6.9, 2.0, 7.9 | 1.5, 1.5, 1.5 | 5 |
| Other tenants' queries, p99 in ms | 320, 280, 320 over the run | 6 before; **35, 33, 38** in it | At most doubled |
| Their batches | 2,710, 4,910, 2,050 over the run | 129, 34, 44 before; 176, **137, 214** in it | At most doubled |

[On a crowded machine](../wide-reads.md#result) the same burst refused some deletes, and slowed other tenants more.

## `whale`, and `steady` after 180 s

These two ran at the same time, on eight cores each, with 227944f1. `steady` had its data in memory. **The new build's third run waited 1,727 s for its host's processors,** and the old build's third 172. The others waited under 30.

| `steady`, seconds 180 to 240 | fe104f07 | 227944f1 | Bar |
| --- | --- | --- | --- |
| Query nodes, µs an event | 1.90, 1.75, 1.55 | **1.28, 1.27, 1.66** | 0.9 |
| Thousand events per CPU-second | 174, 215, 242 | 258, 275, 205 | |
| Limits missed | 1, 0, 0 | 0, 0, 0 | 0 |
| Requests that failed, the warm-up included | 520, 244, 11 | 0, 0, **2,973** | 0 |

| `whale` | fe104f07 | 227944f1 | Bar |
| --- | --- | --- | --- |
| Thousand events per CPU-second | 95, 117, 177 | 208, 213, 98 | |
| Query nodes, µs an event | 6.5, 5.3, 2.8 | 1.9, 2.2, 5.6 | |
| Alerts' p99, ms | 174, 64, 75 | 64, 69, **2,800** | 100 |
| Panels' p99, s | 1.0, 1.9, 0.25 | **1.0, 1.5, refused** | 0.25 |
| First showings within their limits, % | 40, 68, at least 85 | **21, 24, 4** | 85 |
| Limits missed, of 11 | 4, 4, 0 | **3, 3, 10** | 0 |
| Requests that failed, the warm-up included | 122, 68, 55 | **43, 67, 991** | 0 |

**A large tenant now costs about half, and its new dashboards are slower than in fe104f07.** Almost none of their panels come within 250 ms, where 23 to over 68% did. They take up to 1.2 or 2 s, where the slowest took up to 10.
The likely cause is the removal of [table views](../table-views.md), which had been decided on the runs of `steady` and of cold starts, before this one. [Summaries on demand](../summaries-on-demand.md) may add to it. Neither was switched back to tell. d60d1027 has the removal, should the trade be judged wrong.

## Not run

`crowd`, `incident`, LIM3's own script, a restart with full windows, `varied`, `rules` and `fleet`.
