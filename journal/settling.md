# Coming back from a cold start on a full machine

Follows [builds](builds.md) and [an event's cost](flow-cost.md).

**Problem.** With much stolen time, query nodes cost three times as much and [missed their limits](runs/reference-after-ab18a17.md). [On real machines](runs/zones-on-real-machines.md) one that neared its budget tipped over for good. Neither was traced.

**Result.** Both were reproduced by taking cores or memory away, and both now come back if the steady load fits. Stolen time itself was not simulated.
**Missed:** `steady` on 5 cores fits in 24 GB, but settles too late to hold its limits. A takeover at its peak, and a cold start of everything, are no quicker. [K8](bugs/k8-checker-under-race-on-four-cores.md) stays.

All figures are **single runs** of `bench/standard --dense 5m` on an EPYC virtual machine whose other cores were busy. Stacks were sampled and sorted by cause, and a build that was not kept logged each slow query and step.
"Before" is 5ef34b75. Kernels and the write path changed in the same hours, so only the shares of a profile are these changes' own. No checked answer was wrong.

**Partly taken back.** After [a collapse on real machines](runs/zones-on-real-machines.md#the-second-visit), f2c2583 lets alerts scan as before, and no step or pass keeps its place for longer. The rule stands for panels. The runs below were not repeated with it.

## Causes

| Found | Change |
| --- | --- |
| A query gave up on its build after 11 s, or at once if the flow lacked a field, and scanned. The build then read the same rows. Scans and their fetching took a quarter of a starved node, and half of one that also lacked memory | **A large scan that a step will make needless gets only idle processors.** So do backfills, and most of the saving of slices |
| The only sign of a shortage was a wait for cores of over 3. A full machine often shows 1 to 3 | Idle time decides, which also counts stolen time |
| The cliff: scans held working memory and made garbage, views were evicted for it, and their queries scanned | The same rule. The cache and kept rows also get 14% more of a large budget while the heap has room |
| Waiting rules and panels made a tenant count as a crowd. Its builds were paced, and its other dashboards refused, so each needed a later pass of its own | Rules, and a new set's first 127 panels, are no crowd |
| Taking in new fields counted as falling behind, which also paced the builds | It no longer does |
| On a starved node every first-time query got a view | Removed. A dashboard's first two panels wait up to 100 ms to join its build |
| Every step queued anew, so the largest dataset's pass took longest by far | A pass over alerts' windows keeps its place |
| A step gave its place up after a second. On full cores all did, and sixty builds ran at once | There it keeps it for 8 s |
| If a stand-in died while the owner warmed, it came back cold, took all shards, and both built everything | The owner then serves at once |
| A paced handover ran out its 40 s | It is paced for half of its time. Tested, but not measured |

## Runs

| | Before | After |
| --- | --- | --- |
| 100k/s on one core, one query node of 900 MiB. Only the first rule | Never back in 175 s: 500 failed, 156 views evicted, 90 MB/s fetched | All answered from 60 s on: 178 failed, 3 evicted. **Waits still reached seconds** |
| 140k/s on one core; after, 130k/s with 2 GiB a node | 204 failed, until 85 s | None failed, and quiet from 65 s |
| 320k/s on two cores. 8 GiB a node; after, 4 GiB | 241 failed, and 12.4 GB | **430 failed,** and 8.6 GB. Both answered all from 85 s |

The last two had only the first rule, the memory and rules as no crowd. The last showed the starved passes.

| `steady` on 5 cores, one seed | Peak | Query, µs | Alert p99 | Panel p99 | Limits missed |
| --- | --: | --: | --- | --- | --: |
| [Before](flow-cost.md#short-of-cores-or-memory), `--memory 10GiB`, another seed | 26 GB | | | | 8 |
| Passes keep their place, 9 GiB | 20.7 GB | 2.74 | 870 ms | 17 s | 6 |
| And first panels are no crowd, 10.25 GiB | 21.8 GB | 2.56 | 320 ms | 3.8 s | 4 |

In the last, the largest tenant's panels were built by 117 s, where the warm-up is 90. Its last 20 s had p99s of 49 and 290 ms. It showed the pacing for new fields, and was not run again.

**Roofline.** That cold start took about 150 CPU-seconds beyond the steady load: alerts' builds 56, panels' 47, new fields 15, and the rest scans, fetching and collection. Five cores spare about as much in 90 s.
Reading each row once for all would take about 100.

| `steady` on 8 cores, before the last two fixes | Alerts back | Everything |
| --- | --- | --- |
| The query node with the largest tenant killed | **27 s** | **35 s** |
| The other, a minute later, while the first still warmed | **Not in 45 s,** and 153 rules `unknown` | |

Those fixes were run only at 60k/s, where the second kill then cost 2 s. The first kill is bound by its builds, which had 4 to 5 cores: the first pass over cold blocks costs 130 ns a row, and later ones 25.

| With all changes | Before | After |
| --- | --- | --- |
| A 30 s outage of three hosts, 250k/s on four cores: alerts back | [33 to 40 s](incidents.md#runs), in other sittings | **45 s** |
| One of 20 s, 110k/s on two cores each, side by side | Not in 45 s | **Not in 45 s** |
| 1,000 rules, 120k/s likewise: answered from 90 to 110 s | 86% | 95% |

The pairs had `--dense 4m` and were cut off before their answers were checked.

A last pair, at 320k/s on two cores each, met a host so slow that even the generator took twice its usual time. **Neither build came back.** They answered 23% and 35%, and saved 81k and 116k events/s. The new one also dropped 25 views as failed.

## Wrong guesses, and what was left out

- **That reading the window into kept rows first would spare most.** A rule's build from cached blocks takes 2.4 ns a row, which is what a fold takes. It would spare the backfill and the cache, and delay the first alerts by 115 ns a row. Not built.
- **Saving alerts' panes** as slices takes a second fold of every row, about 4% of all CPU. Warm standbys would double views' cost and memory. Neither was built, and only they can bring a takeover of half a cluster to 5 s.
- **Panels' passes keeping their place too** was in the last run on 5 cores. Cold alerts' mean wait doubled to 7 s, and the largest tenant's panels began no sooner.
- **That more waiting is free.** A query that used to scan may now time out instead. In the first minute on a full machine the largest tenant's rules and panels do, with 504 where 429 is due.
