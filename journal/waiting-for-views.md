# Waiting for views

Follows [cold starts](settling.md). It is most of the fix of [ZL1](bugs/zl1-no-way-back-from-a-lost-zone.md).

**Problem.** After a zone's loss, full hosts stayed collapsed. With 600 rules a tenant, a query node killed and three cores cut to one, so did a small cluster: it had 15,551 goroutines, and still failed most alerts 35 s after its cores were back.

**Roofline.** A cold node must pass each alert's window through its view, at 2.4 ns a row, and 130 ns for the first reading. For 600 rules over 55M rows that is about 85 CPU-seconds, or a minute of the 1.4 cores that these runs have to spare. Admission can only keep other work from adding to it.

## Causes

| Found in stacks and profiles | Change |
| --- | --- |
| Each waiter scanned once its time was up, and all did when a step failed. Hundreds of scans, with 32 fetchers each, took the processors and the memory for want of which steps had failed | Among over 16 waiters on a busy machine, they queue for the few places in which queries may scan |
| Each step woke all waiters, as did a timer every 50 ms, and each then worked out its reading | A waiter says what it needs: an epoch, panes, a repair or its build's end. In a crowd that took 7.7 CPU-seconds in 20 s, and now 0.4 |
| Each try was checked every 50 ms, and yielded to measure its lateness. A thousand were in Go's run queue, ahead of the steps | A try on a live node is checked after a quarter of its age, up to 1 s |
| Nothing refused a query that could only time out | Its builder's pace in rows, waits included, gives a forecast. Past its deadline it gets 429: on arrival, after 1 s, or when it would have given up. So does one that finds 1,024 waiting |
| From reading the scheduler: a step's first 30 ms queue among short jobs, where the tenant that has used most goes last | Steps over large windows rank as long from the start |

Only the second has a figure of its own. The second and fourth, with the queue for those whose time is up, took failed alerts from 6,144 of 7,682 to 3,189 of 7,710. The rest showed no further gain in two runs, whose rushes fell at other moments.

## Runs

The builds before (09b654b4) and after (46e6c68d) ran side by side with one seed and one start, each on three cores that its generator shared, and changed sides. Data was in memory, and panels' windows were under a quarter full.
The host was busy, and its speed varied twofold from pair to pair. No answer was wrong. All had `--real-rules 3 --history 3M` and `-- --query 2 --memory 4GiB`.

`--rate 110k --event-scale 1.7 --rules 600 --dense 3m --warmup 62s --duration 105s --disturb kill:all-query@2s,starve:3@4s+40s`:

| Seeds 9107, 9108, 9109 | Before | After |
| --- | --- | --- |
| Queries failed, from 20 s after the cores were back | 53, 26, 56% | 2, **27**, 3% |
| Most goroutines in a sample | 10,657; 5,763; 11,582 | 2,735; 2,692; 3,087 |
| Rules went `unknown` | 33, 33, 52 | **21, 22, 15** |
| Failures within 2 s, on the one core | 13, 1, 8% | **21, 3, 34%** |
| All limits back, within 61 s | Never | **No, no, in 53 s** |

In the first pair the host was so slow that both failed in the warm-up too. In the second, one node had two thirds of the views, and was still building them at the end.

`--rate 180k --dense 3m --warmup 62s --duration 145s --disturb crowd@12s+50s,incident@85s+45s`:

| Seeds 9202, 9203, 9204 | Before | After |
| --- | --- | --- |
| Crowd: panels in time, from 30 s on | 2, 96, 79% | **29,** 96, 93% |
| Others' alert p99, in ms | 42 to 410; 10 to 45; 30 to 65 | **39 to 224; 14 to 34; 17 to 50** |
| Failures after over 2 s | 103, 0, 0 | **3,** 0, 0 |
| Incident: panels in time | 6, 16, 4% | **4, 18, 5%** |
| Others' alert p99 rose to | 355, 91, 260 | **650, 88, 85** |
| Failures after over 2 s | 26, 0, 0 | **8,** 0, 0 |
| Batches refused, or dropped by the generator | 1,766; 0; 88 | **1,647; 0; 651** |
| Back, if within 15 s | 4, 0, 0 s | **No,** 0, 7 s |

This crowd's tenant had about 17M rows, fewer than in earlier runs. One run of a8d38bdd on 25M gave its crowd 35%.

`--warmup 45s --duration 45s --disturb overload:5@3s+30s`, against ab18a17. The first pair ran in turn at `--rate 250k`, with a fourth core for the generator and an earlier form of this change, and the others at 220k:

| | ab18a17 | Now |
| --- | --- | --- |
| Events saved a second | 849k, 531k, 631k | 1,220k, 717k, 865k |
| Back, if within 12 s | No | 2, 8, 4 s |

[NV5](bugs/nv5-scans-starve-views.md)'s case ran once: one tenant, cold on 124M rows, at 408,000 events/s on four cores. Nothing was refused and no rule went `unknown`, but **alerts took up to 7.5 s for a minute, and the first panels 26 s.**

## Wrong guesses

- **That starving the cluster and then killing its query nodes starves those.** They restart with all cores. Three such pairs, of earlier forms of this change, were back in 60, 61 and 50 s before, and 36, 55 and 24 after.
- **That a rule may be refused like any alert.** In the first of those pairs five went `unknown`, against one. A refused rule only backs off. So the cluster's own are never refused by a forecast, and have their own places to scan.
- **That a build keeps its pace.** In the second, 121 queries failed against 23, since builds speed up as others end, and an alert often gets a place to scan sooner. The forecast now allows for both, and so lets more time out.
- **That one killed node compares two builds.** Which tenants it holds differs from cluster to cluster.

## Not built

- **Sharing between a crowd's panels.** They are already built 48 to a pass, at about 4 ns for a row and a view: a third in numbering groups and values, a fifth in encoding panes, and under a tenth in the filter that a dashboard's panels have in common.
  Scanning only the band between two people's thresholds would, by that profile, gain 1.7 times, and only for panels that differ in a threshold. A crowd on 25M rows and three cores needs three times. So it meets its goal only where a core or so is idle.
- **A gentler cut of a surge.** Rules stay late for seconds after a cut, so cuts go on. In the first pair of incidents the cluster fell from full to 1.1 and 1.8 busy cores, with about a third of the surge saved for 10 s.
- **An early refusal for those that come as a stall begins.** Nothing tells then whether it will last for 5 s or 50.
