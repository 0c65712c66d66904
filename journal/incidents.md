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

## Left

- **An incident's crowd gets few answers** while its events fill the machine, and others' p99 more than doubles, though their queries keep the limits.
- **Events can still be slowed before a crowd is shed.** Panels are dropped only between advances, and one of 5.8 s outlasted the 5 s that shedding is given: 779 batches were refused, nearly all within 8 s. A node should report no delay while it has panels left to drop, and cut that advance short.
- Shedding goes down to 32 panels of any tenant that has had a crowd in the last 75 s, and they come back too slowly.
- When a zone returns, its first node to be warm is sent, cold, a shard that the balancer was moving to it from the second. It should warm for those too.
- Twelve processes that start at once on shared cores delay the others' panels for a few seconds.
- A stand-in that took over for a pause keeps its copy of the views for 75 s after the owner is back.
- Alerts are built in a dozen batches that each read the blocks again. One pass would cost about a third, but all would wait for it.
- Nothing of an alert's view is saved, so a cold start is bound by the builds.
- The run of NV5 (160M rows of one tenant, cold, on four cores) and that of K9 were not repeated.
