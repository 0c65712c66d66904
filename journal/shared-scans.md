# A crowd shares its scans

**Problem.** In an incident, hundreds of panels differ only in a filter. Each view scanned the window for itself. `engine.Cube` already served filters on fields of few values, but `bench/standard`'s crowd differs in a threshold on `duration_ms`. [An earlier estimate](incidents.md) put the gain from sharing at 1.5 times.

## The design

For each block, `engine.ShareScan` runs each distinct filter once. The filters divide the rows into **strata**, each of which passes the same filters. Plans with the same keys are a **family**: it numbers its groups once, and keeps one state of each aggregate for each group and stratum. A plan then merges the states of the strata that it wants. So an equality filter's field becomes a key, and so does a threshold.

Only aggregates of plain fields that can neither warn nor fail are shared. Any other plan shares its filter at most, and a filter that warns or fails is left to each plan. That is how warnings and errors stay a plan's own. A plan is charged for the states as it merges them.

| Other designs | |
| --- | --- |
| One view with the stratum as a key, from which panels read | A read would merge about 30 times as much. A new threshold would need a new generation of the view. Not built |
| More dimensions in the cube | It has dense tables of counts and sums, and half of the crowd's cost is in percentiles and distinct counts. Not built |
| States for each block, merged into each plan at once | Built first. Making and merging the states of 56 strata for each block cost as much as the scan |
| **States that last for a pass** | Chosen |

## Cheap panels first

One pass for all views costs least, but then a count waits as long as a top ten of users. So where the dear ones would be felt, views are built in three classes: cheap, those that keep values, and those of many groups. In a crowd, a query whose view is passed over expects a wait six times as long, so that it is refused early. At first that held outside crowds too, and I suspect it of the ordinary panels that were refused in three cold starts of four. Rules' views have their own builder, as before.

The limit of 48 panels under construction now counts a family's further panels as a sixteenth each. A panel that is refused for want of a place still gets its view, so that it joins the pass.

## What each gains

`BenchmarkCrowd` in internal/engine, in CPU nanoseconds a row for scanning and encoding. These are single runs on crowded cores.

| Panels | Each alone | Shared |
| --- | --: | --: |
| The crowd's 450 | 2,055 | 649 |
| With estimates for exact percentiles and distinct counts | 2,121 | 684 |
| Without its top tens of users | 1,937 | 406 |
| A crowd that filters by service or host | 99 | **113** |
| One person's dashboard | 94 | 72 |
| The standard dashboards | 172 | 167 |

States for each block took 532 to 893 without the top tens, and 1,197 with them. What is left is mostly values that a plan must keep for itself.

`bench/standard --rate 55k --event-scale 5 --query-scale 2 --dense 4m --history 10M --real-rules 3 --disturb crowd@12s+50s`, with one copy, on four cores. One query node has the tenant's 50 to 57 million rows. Work of low priority filled those cores' idle time, so nodes saw none, and the crowd's builds had only their least share: 0.6 of a core.

| Build | Panels within 10 s, from 30 s on |
| --- | --- |
| Before (76604a7c) | 17% |
| States for each block | 15% |
| And cheap panels first | **4%** |
| States for a pass | 47% |
| And the longer forecast, with a meter of load that saw only the cluster's processes, for 60 s | 78% |

Each is one run, and the goal is 90%. The last is what quiet cores should give. In it no rule went `unknown`, and other tenants' alerts had a p99 of 70 ms, after 400 ms in a warm-up that had not settled. 40 of the crowd's 2,700 queries timed out, from 116 of 2,250.
All of the crowd's views take about 70 CPU-seconds, of which the dear classes take two thirds. People arrive over ten seconds, so the cheap class takes one and a half passes.

`scoped-crowd` had 73% of its panels within 1 s before, and 96% after, with that meter. Views of tables came in between, and the gain is probably theirs.

`incident` gained nothing: **6%** of its panels came in time, and 3,139 of 23,037 batches were refused or not sent. No rule went `unknown`, and it was back in 1 s. Its surge takes the idle time that the builds need, and has the crowd's views dropped.
`ramp:4` in the same run answered everything up to 950,000 events/s, with alerts' p99 under 50 ms and panels' under 120 in each ten seconds. The benchmark still judged a limit **missed from 375,000 events/s**, which I did not trace.

## After a kill of all query nodes

With the same load and meter, `kill:all-query` was back in **57 s** in one run, and **not within 52 s** in another, on a machine with a load average of up to 500. Alerts took 36 and 37 s. The goal is 10 s. There is no run of an earlier build to compare.

A log of the second run's steps showed why. The largest tenant's 60 alerts take about 17 CPU-seconds to build, at 6 ns a row each. Their keys and filters are too varied to share much. For the first 20 s that tenant has only its equal share of the processors, and its panels wait for its alerts, as they should. So [UA1](bugs/ua1-slow-after-a-cold-start.md) stands: only saved views of alerts, or far cheaper builds, would reach the goal.

## Not built

- **A crowd's builds on all query nodes.** The request for help has one plan, and would need many. One machine would show no gain.
- **Shared states for a top ten of users.** Its strata have about as many states as rows.
