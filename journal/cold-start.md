# The cold start

Follows [settling](settling.md) and [why query nodes had become dearer](cold-start-cost.md).

**Problem.** A cold query node took four times the settled cost, and refused queries for a minute. Each alert got a build of its own at first sight, and waited for it. Those builds went first, so panels' builds starved. Each new field had the flow read again, and the backfill then read every row once more.

All figures are **single runs** of `bench/standard --rate 300k --dense 5m --history 3M --seed 7301` on three cores with one copy, on a machine whose load was 65 to 130 for 32 cores. The minute's rush of alerts fell at another second in each. Profiles were labelled by purpose. No checked answer was wrong.

## Where it went

| CPU-seconds of query nodes in the first 90 s | Before, without table views | After |
| --- | --: | --: |
| Alerts' builds, from blocks | 31.5 | 3.2 |
| Alerts' folds, from the flow | 1.3 | 8.9 |
| Alerts' scans, without a view or beside a cold one | 14.4 | 25.7 |
| Taking in new fields | 11.8 | 3.9 |
| Backfills, of which 7.0 more came after 90 s before the change | 5.8 | 12.3 |
| Panels' builds | 20.5 | 22.2 |
| All, with the settled work | 155 | 126 |
| Queries that failed | 94 | 0 |
| Settled after | 110 s | 70 s |

The second run also had other changes of the same hour, to the cache, the collector and summaries.

**The floor** is one read into the flow (13), one shared fold of all alerts (9), one pass for the panels (about 15) and the settled work (50), so about 87. The rest is the first scan of each alert, since nothing tells a node its rules before they come.

## The rule

A query waits for a large build only if enough others share it to make it quicker than their scans. A build that nobody waits for is paced.

A lone alert's build cost 14 ms and its scan 10 to 19, so waiting gains it nothing. Folded together from the flow, each costs 4. Filling the flow costs 145 ns a row, which is about 48 scans, so a set rents until then, as in the ski rental problem. By that time most of its fields are known.

Pacing has a floor of a quarter of the slots, so a host that is never idle still settles. Builds under half a million rows are done at once as before, so small tests reach views on a busy machine.

This replaced the timing of a standby's alerts by their next run, and the backfill's conditions on other builds. A backfill that no build waits for still needs idle processors, or it would slow a node's warm-up.

## Tries

| Build | Failed | Alerts' p99 from 10 s on | What it showed |
| --- | --: | --: | --- |
| Before | 94 | 9.3 s | |
| Alerts never wait | 101 | 4.8 s | Three alerts within 100 ms counted as a dashboard, and got views at once. So each was scanned and built |
| And they are no dashboard, with the rush at the start | 1,274 | Failed | **767 cold scans at once timed out on the blob node.** Hence two at a time for each set |
| And two scans at a time | 46 | 7.3 s | Most plans now count for 8 to 10 KiB, which was past "ordinary", so hardly any alert was held back |
| And ordinary plans have up to 16 KiB | 4 | 5.4 s | The largest tenant's panels timed out, since builds took equal turns |
| And a build that is awaited keeps its place | 0 | 1.4 s | The rush came at 43 s, during the fills |
| The last build, with the rush at 6 s, on a quieter machine | 0 | 0.29 s | Settled after 55 s. The first 10 s had a p99 of 3 s |

**First showings stay slow:** 12 to 16% came within 250 ms, and the slowest took 15 to 18 s. The cores are full for the first 20 s.

## One large tenant

These are `--whale --rate 225k` on the same cores. The build before these changes was not run beside them.

| Build | Failed | Alerts' p99 from 10 s on | Settled |
| --- | --: | --: | --- |
| As above | 20 | 1.8 s | After 80 s. **From 90 to 150 s it missed the limits on alerts (230 ms), panels (6.8 s) and first showings** |
| And a panel whose time is up scans what is left | 0 | 0.95 s | After 60 s. It ran for only 70 s, with half as many views, so the change is not proved by it |

Sixteen of the 20 were panels over all history. They had shared the pass of the shorter ones, and then waited for their own turn until they timed out. The slow panels after settling were approximate distinct counts, most likely built again after a delete, since a sketch can't subtract.

## A takeover

At 200,000 events/s, the query node with most views was killed after 70 s and started again. No query failed. Panels were back in 7 s and alerts in 15 s, so **the bar of 10 s was missed.** Alerts' p99 was 375 ms meanwhile. This is one run, and the older build was not run beside it.

## Wrong guesses, and what was left out

- **That holding alerts back would save most of the cold start.** It saves about a fifth. It mainly puts the work in order.
- **Holding panels back too** was not built. Their shared build costs about what their scans do at these thin windows, so both would be paid. With full windows, and in a crowd, sharing is what saves them.
- **Filling the flow at once** needs the fields, and a trial that hard-coded them saved 12%.
- A third of the scans and of the panels' builds is numbering users' strings, once in the scan, once in the sweep and once in the backfill.

## Slices

Slices cost query nodes up to 0.18 µs an event, and fell due on all nodes in the same ten seconds. Now only windows of 2.5 hours or more have them, which a trial had measured at 0.05 µs. Each shard takes its turn at a random second of the minute, outside the rush.
Those of long windows stay, since without them a restart scans weeks for each panel that summaries can't serve. **A restart with full windows of an hour was not run.** Such a panel is now built from its events, as at its first showing.

Consolidating panes and the first backfill also fell due together, and now follow each set's phase. None of these was timed alone.
