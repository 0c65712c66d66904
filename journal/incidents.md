# Incidents, traced on quiet cores

Follows [admission](admission.md), [handover](handover.md) and [zones](zones.md), whose figures came from very noisy cores.

**Problem.** Most scenarios missed a goal, three were worse than ab18a17, and no cause was known. Profiles don't show waits. So a build that was not kept logged each slow query's time in every queue, and each slow step of the views.

**Roofline.** A row costs a view 2.5 to 4 ns in a fold, and 10 to 15 in a build from blocks. A crowd's 450 panels over 33M rows are then 150 to 200 CPU-seconds, and keeping them current at 1.7M events a second takes 2 to 3 cores, where that surge itself leaves under one of eight.
A dead node's alerts are five minutes of its rows times 100 rules: at 400,000 events a second, over 100 CPU-seconds. Order can hide only part of that.

## Causes

| What showed | Cause | Change |
| --- | --- | --- |
| Events were refused for a crowd's sake | Any late rule slowed the surge | Query nodes shed first, and only a delay that outlasts 5 s of that counts |
| Rules went `unknown` in an incident | The set's advance counted as the crowd's work, and had one slot. It took 2, 3, 7, 12 and 42 s in turn, and rules scanned all that it lacked. One tenant's rules never reach the slowest tenth, so nothing was slowed | Only panels' builds count as the crowd's. A set that falls behind drops its newest panels, and then counts as late |
| A crowd had one core on any machine | Its share went by the wait for a core, which is 0.7 at 30% busy and 3 at 85% | It goes by idle time, up to 75% busy. So do a handover's builds |
| Late refusals ([UA2](bugs/ua2-late-refusals.md)) | A query was admitted anew for each pass, and all of a crowd could queue for memory | It is admitted once, and eight queue |
| A cold start took over 70 s ([UA1](bugs/ua1-slow-after-a-cold-start.md)) | One read that timed out had a node shunned for 10 s, and its standbys built all of its views too: about twice the work. Panels' builds had half of the slots | A busy cluster shuns after three. A silence of under 1.5 s builds nothing. Panels' builds get a tenth of a slot while alerts' wait |
| Alerts were cold long after a kill | A standby heard of a rule only at its second run | It hears at the first |
| Alerts got 429 after 13 s | The refusal of long scans on a starved node ignored priority | Rules are exempt |
| Alerts missed at half busy on a rising load | The machine's noise, it seems: on quiet cores the same build held to 76% | None |

## Wrong guesses, and what was left out

- I took the crowd's 450 views for the cause of the runaway advance, and first built only their shedding. The next run ran away with 162 views. Both changes are needed.
- Taking panels back at 16 a second had them built and dropped every 20 s, for 210 late refusals and 41 answers of 1,350.
- A returning node that let its stand-in build first on any busy machine would wait for ever on a stand-in that is stuck. An existing test showed that.
- Congestion windows of under one request, for [K9](bugs/k9-collapse-of-a-starved-fleet.md) (ac9c7b84): the starved fleet's test passed 46 times in 60, from about one in ten, and another test of overload began to fail.
- After a kill at the peak of `steady`, alerts that scanned for themselves took 60 of 110 CPU-seconds. Stopping that among over 16 waiters (f71e88f4) showed no gain in its one run, and was removed.
- A crowd on threads of low priority was not built: the collector stops all threads, and would wait for those.

## Runs

`bench/standard --real-rules 3` or `5`, with three copies, on quiet cores of a 32-core machine whose other cores, memory and disk were busy. Each run had several disturbances, and the logging above. The cluster was **a third to two fifths busy** beforehand, where the goals say half.
Alerts' windows were 83 to 98% full, and panels' under a quarter. No answer was wrong. **Few scenarios have three runs, and none has three of one build.** Misses are in bold.

| Setup | Flags |
| --- | --- |
| Small | 4 cores, data in memory, `--rate 300k` |
| Large | 8 cores, `--rate 600k` |
| Hosts | 4 cores, data in memory, `--hosts 3 --host-flag=--memory=3GiB --rate 250k` |
| Zones | 8 cores, `--hosts 6 --zones --host-flag=--memory=3GiB --rate 450k` |

| Scenario | Build | Rules `unknown` | Panels in time, from 30 s on | Others' alert and panel p99 | Late failures | Batches refused |
| --- | --- | --- | --- | --- | --- | --- |
| `crowd`, small | f42164c | 0 | **15%** | **12 to 93 ms; 28 to 178** | **21 of 2,002** | 0 |
| `crowd`, large | 07e77137 | 0 | all | 16 to 31 ms; 196 to 92 | 0 of 411 | 0 |
| | 6b3a04ce | 0 | all | 19 to 24 ms; **32 to 94** | 0 of 143 | 0 |
| | 83ba5794 | 0 | all | 10 to 16 ms; **21 to 46** | 0 of 75 | 0 |
| `incident`, small | f42164c | 0 | **none** | **12 to 76 ms; 28 to 148** | **203 of 1,897** | 1,072 |
| `incident`, large | 07e77137 | **5** | **none** | **16 to 96 ms**; 196 to 360 | **207 of 2,738** | 269 |
| | 6b3a04ce | 0 | **3%** | **19 to 71 ms; 32 to 90** | **210 of 2,506** | 0 |
| | 83ba5794 | 0 | **6%** | **10 to 72 ms; 21 to 69** | **73 of 1,955** | 779 |

In the incidents the generator also dropped 466, 2,076, 529 and up to 1,051 batches, since 256 were unanswered. Builds are named by the nearest commit.
In the last, acknowledgements' p99 was **810 ms,** and the tenant of the earlier crowd, whose views had yet to lapse, had **59 ordinary panels refused,** until 36 s after the end.

| Scenario | Build | Result |
| --- | --- | --- |
| `ramp:4`, small | f42164c | Every limit held to its end, at 76% busy |
| `ramp:6`, large | 83ba5794 | **Held at 72% busy, and missed at 92%,** which was the next stretch |
| `overload:5`, hosts | f71e88f4 | 98% saved, none refused, no rule `unknown`, back at once |
| Each query node killed, hosts: alerts back | 07e77137 | **Not in 30 s**, 3, **12** s |
| | d7d5db52 | 1, **19** s, **not in 30** |
| | 8e97b82d | 4, 2, 2 s; everything in 7, 4, 2 |
| | f71e88f4 | **9, 6** s, just after the overload |
| | 83ba5794 | 0, **8**, 2 s. After the third, **a limit was still missed** when the outage came, 25 s later |
| Each of two killed at 800,000 events/s on 8 cores | 8e97b82d | Alerts 5 and **19** s; everything 8 and **35**. **One rule `unknown`** |
| `outage`, hosts: alerts back; everything | 07e77137 | 30 s; 45 s |
| | d7d5db52 | **Not in 70 s** |
| | 8e97b82d | **35** s; 37 s |
| | f71e88f4 | **40** s; 44 s |
| | 83ba5794 | **33** s; 35 s |
| `add`, `drain`, hosts | f71e88f4 | No failure, and no limit missed |
| `restart`, zones | f71e88f4 | The same, in 84 s |
| `slow`, zones: alerts back | f42164c, d7d5db52, f71e88f4 | 0, 5, 5 s |
| `kill-zone`, zones | f42164c | **Its return missed limits for 4 s** |
| | d7d5db52 | **Its return missed the panels' limit for 3 s** |
| | f71e88f4 | Back in 3 s, twice, but **one return missed the alerts' limit for 5 s** |
| `cut-zone`, zones: alerts back | f42164c, f71e88f4 | 6, 6 s. In the second, **acknowledgements stalled for 5 s,** 11 s after it healed. That was not traced |
| `lose-zone`, zones | d7d5db52, f71e88f4 | Back in 1 and 8 s |

Every rule is `unknown` after an outage of two periods, as it should be. Left out: one outage that overlapped a restart, two restarts that were given too little time, and the first 200 s of d7d5db52's run, in which the machine ran out of memory and stopped for 10 s.
That build, which still built second copies, needed 90 s to recover.

## Warm queries, and a crowd's turn

| What showed | Cause | Change |
| --- | --- | --- |
| [On real machines](runs/zones-on-real-machines.md), warm alerts got 429 | Queries that wait for a build hold their places. Polled alerts have places of their own, so most likely cold alerts held those. Only a shard's node knows which query is warm | One that finds no place first tries a second lane, in which that node refuses all that is not warm (bdae0290). Tested with every place held, and not on real machines |
| A crowd on 50M rows got 7% of its panels, and 119 timed out | 150 views were built together, which took 50 s | 48 at a time: 41%, and no timeout (f4a68762) |
| In a surge its views were dropped and built again every 25 s | One late moment halved them three times, and any lull took them back, unpaced | Both need a lasting sign |
| That alone cost events: 963 batches, from none | Ingest yields to queries, and starves before a rule is late | A full machine sheds a crowd too. **No run shows that this is enough** |
| An earlier crowd had ordinary panels refused | Views were dropped only by age | Those that nobody asks for go first, and those from before the crowd last |
| Late refusals for memory | [UA2](bugs/ua2-late-refusals.md) | |

**Not built.** A query could give its place up while it waits, but its coordinator would need a second reply to learn of that.
And a crowd's panels share no state. The cube already serves those that differ in a few-valued field. This crowd's differ in a threshold on `duration_ms`: 56 kinds, eight times each.
Half of their cost is exact percentiles, distinct users and top users, whose states take about as long to merge as to make. From one profile I put the gain at 1.5 times, where the goal needs over three. It was [built later](shared-scans.md), and gained three times.

**Wrong guess.** I took a set's built panels for its usual ones, and so kept a crowd's first dashboards while events were refused. Runs 1 and 2 below have that fault (mended in d0b60349).

### Runs

Four quiet cores, data in memory, `--real-rules 3`. No answer was wrong, and no rule went `unknown` outside the outage. **Windows were thin:** `--dense 3m`.
The rest of the machine was very busy, and the same load took 33 to 72% of the cores. **No scenario here has three runs of one build.**

`--rate 400k --disturb incident@15s+45s,crowd@80s+45s,ramp:4@138s+30s,overload:5@178s+12s`:

| | 1: 332935be | 2: 332935be | 3: d0b60349 |
| --- | --- | --- | --- |
| Busy beforehand | 47% | 33% | 72% |
| Incident: panels in time, from 30 s on | **20%** | **10%** | **1%** |
| Others' alert p99; panel p99, in ms | **15 to 62; 36 to 112** | **13 to 64; 33 to 128** | **55 to 152**; 128 to 242 |
| Late failures | 0 of 1,606 | **41 of 1,495** | 0 of 1,870 |
| Batches refused, or dropped by the generator, of about 9,000 in the surge | **5,300** | **1,954** | **7,021** |
| Ordinary panels refused | 0 | **20** | 0 |
| Back in | 1 s | 1 s | 1 s |
| Crowd: panels in time | **46%** | **57%** | **2%** |
| Others' p99 | **15 to 60**; 36 to 68 | **13 to 31; 33 to 196** | 55 to 92; 128 to 158 |
| Late failures | 0 of 1,193 | 0 of 1,243 | **99 of 1,900** |
| Back in | 0 s | **One dashboard took 300 ms, 12 s later** | 4 s |
| Ramp: held at, missed at | **67%**, 95% | 79%, 93% | **63%**, 84% |
| Five times the events: saved; back in | 1.76M/s; 4 s | 1.63M/s; **11 s** | 1.53M/s; **not in 15 s, and 6 panels refused** |

The ramp has three stretches, too few to find 75%. ab18a17 was not run beside the overload.
Two earlier runs at 350,000 events/s gave the figures in the first table. Their incidents got 9% and 5% of the panels, and others' alerts went from 22 to 57 ms and from 34 to 400.
A third, at 400,000, ran out of its time unjudged. It had batches refused throughout its incident, and alerts took over 4 s for 10 s after a query node was killed.

`--hosts 3 --host-flag=--memory=4GiB --rate 280k` on 332935be, about half busy, one run each:

| Scenario | Result |
| --- | --- |
| `restart`, `add`, `drain`, given 58, 22 and 30 s | **Not finished,** so they overlapped. A returning node took 28 to 47 s to warm |
| The same, given 100, 50 and 70 s | Done in 89, 18 and 23 s. No failure, and no limit missed |
| `kill:query-3`, after the first of those | Back in 1 s |
| `slow`, likewise | Everything back in 7 s, **and alerts no sooner** |
| `outage`, likewise | **Alerts back in 35 s,** and everything in 38 |

## Left

- **An incident fills these machines by its events alone.** Its crowd gets few answers, others' p99 rises up to fivefold, and much of the surge is refused.
- A panel that is let in to wait for its build can still time out, since a build's cost is not foreseen.
- A crowd is known by its queue for builds, so one on windows of under 4M rows is shed only once rules are late. The dataset's ordinary panels can be refused meanwhile.
- Twelve processes that start at once on shared cores delay the others' panels for a few seconds.
- A stand-in that took over for a pause keeps its copy of the views for 75 s after the owner is back.
- Alerts are built in a dozen batches that each read the blocks again. One pass would cost about a third, but all would wait for it.
- Nothing of an alert's view is saved, so a cold start is bound by the builds.
- The run of NV5 (160M rows of one tenant, cold, on four cores) and that of K9 were not repeated.
