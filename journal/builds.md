# Builds, and the minute's rush

**Problem.** In [the reference runs](runs/reference-after-ab18a17.md) panels took seconds in `steady`, alerts were refused in `rules`, and `whale` and `varied` missed by far.
A trace of each slow query and step, and a profile that took in the warm-up, showed that little of it was steady state. It was cold starts that outlasted the warm-up, and work that fell due together.

All figures are single runs of `bench/standard --dense 5m` on a 32-core AMD EPYC virtual machine whose other cores were busy. "Half" is half the rate on four cores.
The kernels and the block format changed in the same hours, so only the shares of a profile are a change's own.

## What was found, and done

| Found | Done | By itself |
| --- | --- | --- |
| A waiting query worked out its reading again at each of a build's steps. | It waits for the end of the first build. | 62 of 531 CPU-seconds in `whale`; at half of `steady`, 2.7 became 0.6 |
| One goroutine did all of a set's steps. A build had half of its time, and new alerts starved panels for 30 s. | Two builders run beside it. Their panes land in a later state unless a delete came. | Not timed alone |
| Panels were built in panes of a second, and rolled up. The slices of the same rows then took a second scan. | A **sweep** makes a pane for each minute, in passes by shard. Those over stable blocks are kept as **remnants** for the slices. | Half of `steady`, with the two above (79c3b44f): saving 18.2 CPU-seconds became 9.1, and the warm-up's 194 became 171 |
| Every dataset's segment closed just as a third of all rules came. | Each set has a phase, and waits out a rush. | With the next two, below |
| Each new field had the fresh blocks read again. | New fields join in batches. | It took 60 of 570 CPU-seconds in the first 90 s of `rules` |
| A cold node refused much of its first rush, and learned nothing. Those rules were as cold in the next, and the one after. | It builds the views of refused alerts once it is calm. | |
| A switch to `approx_*` hashed each value of each pane, and rounded each number. | A dictionary keeps its hashes, and sorted numbers are counted by bucket. | Before: 2.1 CPU-seconds for the largest tenant of `steady`, and panels of 356 ms |
| In `varied` views were dropped after 30 s by the wall clock, mostly spent waiting. A pattern also counts for hundreds of times what it takes. | Both limits also need processor time. | 38 views had been dropped in one run |

`rules` at full size, with one seed, before and after 7d383703:

| | Alert p99 | Refused | Query nodes, µs an event |
| --- | --: | --: | --: |
| Before | refused | 433 of 31,000 | 6.7 |
| After | 14 ms | 0 | 4.6 |

That is 2.7 times the query CPU of 100 rules, where the goal is 2. A rule costs about 2.4 ms a minute more: 1.2 for its request, which is flat and [near its floor](request-cost.md), 0.6 to answer and 0.5 to fold.
170 real rules every 10 s, at half the rate, also held every limit, at 5.9 µs.

## The roofline of a new dashboard

`whale` opens 10 to 20 panels over 300M rows, and they are 4% of its panels. So its p99 is their first showing, and the limit is 250 ms.

| Source | Floor, on the five cores that are free |
| --- | --- |
| Blocks: 10 ns a row to decode, and about 2 for each panel | 2.4 s. **Measured: 2.1 to 3.5 s,** from 4.6 to 9 |
| All rows in memory (9 GB), at 1 ns for each panel | 0.9 s, and seven times that once an hour's window is full |
| A lasting cube by service, region, status and kind | Milliseconds, for the half of the panels that it answers |

The other half filter or group by routes, users, durations or one service's fields, or count distinct users. The limit needs over three quarters of them answered without a scan.
Histograms and sketches by class would add a quarter, for more memory than the rows of a narrow pane, and a delete spoils an extreme in nearly every pane of a cube. **So no cube was built, and this limit is missed.**
Only a scan that is spread over ten times the cores would hold it.

`steady` misses in the same way whenever its largest tenant opens a dashboard in the measured minute. In one run of c5be2dcd, 15 panels over 62M rows took 2.4 CPU-seconds and 1.2 s.
That was the p99 of the ten largest tenants, and the run's only miss. The floor there is 0.5 s: the sweep used fewer than three of the five free cores.

A delete has the same shape. Its rows lie on nearly every page of the panels' windows, and panels wait 1 to 4 s while those are fetched. Alerts don't, as their rows are in memory.

## `varied`

Its cold start is bound by zstd: text takes about 180 ns a row, and each pattern that comes for the first time needs its window's. I estimate that at 330 CPU-seconds, and 90 s of warm-up have about 340 to spare in all.
Keeping the text for them would take 12 GB.

At half size and with one seed, the starting build missed both panel limits (5.7 and 8.8 s for the ten largest tenants). Now every limit held: alert p99 48 ms, panels 83 ms, long panels 65 ms.
At full size it missed (alert p99 380 ms, 98.8% answered) until builds had their own class and kept their views. With that seed, 6cfcd232 held every limit: 71, 87 and 82 ms.
There is no margin: its cold start took the whole warm-up.

## A kill with deletes pending

`bench/deletes --millions 128 --lone 1 --gap 5s --burst 300`, on four cores, kills every query node once the burst has settled, and asks for its long panel 5 s later. That took 469 ms, against 167 before the burst.
A billion rows, and a kill before the slices are saved again, have not been measured.

## Wrong guesses

- **That builds could share the class of all upkeep.** A tenant that has just begun ranks with the one that has used most, so another's sweep went before every dataset's advance, for up to 30 s. Builds now get what advances leave.
- **That a pass should always encode its result.** For a top ten of users that took two thirds as long as the scan. Only results that a slice will take are encoded by shard.
- **That the audit covered sweeps because it sampled them.** It missed a planted bug in the few that come from kept rows, until those had a turn of their own.
- **That a spoiled pane is best built from slices.** The same delete spoils them, one after another: 4.6 s for what a scan does in about half a second.

## Not done

- **A cold start of `steady` takes 60 to 80 s** until no panel is refused or waits for seconds, which is most of the warm-up. In the slowest run the largest tenant's sweeps had about one core.
  I suspect that its waiting panels made it count as crowded, which paces the very builds that they wait for.
- **Slices from panes,** which would spare steady state its second scan (110 to 220 ns an event). A pane less the rows of unlisted blocks would do, but only for a set of one shard, and most events are in wider ones.
- **Remnants don't survive a delete,** so `whale` scans its history again for its slices.

A delete's rows have since been [fetched while it is only announced](edges-and-kernels.md), and it [spoils few panes](counted-results.md).
