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

This replaced the timing of a standby's alerts by their next run, and the backfill's conditions on load and on other builds.

## Tries

| Build | Failed | Alerts' p99 from 10 s on | What it showed |
| --- | --: | --: | --- |
| Before | 94 | 9.3 s | |
| Alerts never wait | 101 | 4.8 s | Three alerts within 100 ms counted as a dashboard, and got views at once. So each was scanned and built |
| And they are no dashboard, with the rush at the start | 1,274 | Failed | **767 cold scans at once timed out on the blob node.** Hence two at a time for each set |
| And two scans at a time | 46 | 7.3 s | Most plans now count for 8 to 10 KiB, which was past "ordinary", so hardly any alert was held back |
| And ordinary plans have up to 16 KiB | 4 | 5.4 s | The largest tenant's panels timed out, since builds took equal turns |
| And a build that is awaited keeps its place | 0 | 1.4 s | |

## Wrong guesses, and what was left out

- **That holding alerts back would save most of the cold start.** It saves about a fifth. It mainly puts the work in order.
- **Holding panels back too** was not built. Their shared build costs about what their scans do at these thin windows, so both would be paid. With full windows, and in a crowd, sharing is what saves them.
- **Filling the flow at once** needs the fields, and a trial that hard-coded them saved 12%.
- A third of the scans and of the panels' builds is numbering users' strings, once in the scan, once in the sweep and once in the backfill.

## Slices

Slices cost query nodes up to 0.18 µs an event, and fell due on all nodes in the same ten seconds. Now only windows of 2.5 hours or more have them, which a trial had measured at 0.05 µs. Each shard takes its turn at a random second of the minute, outside the rush.
Those of long windows stay, since without them a restart scans weeks for each panel that summaries can't serve. **A restart with full windows of an hour was not run.** Such a panel is now built from its events, as at its first showing.

Consolidating panes and the first backfill also fell due together, and now follow each set's phase. None of these was timed alone.
