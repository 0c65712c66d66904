# Views: standing queries kept current along the log

**Problem.** With [shelves](shelves.md), a kept result stood for a list of blocks. Compaction replaces every block two or three times, so query nodes fetched each event 3.4 times over,
and scanned 40 to 50 rows for it while clients waited. They took 3.2 of an event's 7.5 µs, and only a sixth of that was scanning. The log already says exactly what is new.

An [earlier try](repeating-queries.md) along the log lost, because it made a pass over each small block for each query and each bucket of time.

## What had to be decided

**What a view holds.** Purpose-built state (flat arrays by pane, each value's last pane, one running total) is what a prototype measured at 0.8 µs an event. It needs a second implementation of every
aggregate, and serves no other. The engine's own partial results, encoded, are general, compact, free of pointers, and already checked against an oracle. Their row loops are as quick if the
batch is large and sorted, since what they add is some microseconds for each call. So a pane is an encoded partial result, and the work went into making the calls few.

**How fresh rows get in.** A second's worth of a tenant is 20 blocks. A pass for each of 120 views over each block would cost 0.5 µs an event in setting up alone. So the blocks of a few seconds are
gathered once into one table in memory: only the fields that views read, one dictionary for each, sorted by time. Until then a query scans them itself.

**Late events.** Two in a hundred are late, so each table touches every pane of the last quarter hour. Worse, a window's edge falls inside a pane, and must be scanned from blocks: and every fresh
block has a late row there. With fresh blocks living 40 s, that is 800 blocks for each query. One rule mends both. A fresh block's rows outside the dense part of its batch are kept apart, in
memory, for as long as the block is live. Each query scans those few rows. They enter the panes together when compaction takes their block, having sorted them into blocks of their own.

**Edges.** Keeping the rows of a whole window in memory would take 4.5 GB for each million events a second over five minutes, and 54 GB over an hour. Cutting panes where the next query is expected
works only for punctual clients. So panes lie on a grid, and an edge is scanned from blocks. A pane is split while its rows times its seconds exceed a constant, which balances the rows at the edge against the panes to merge.

**Rows ahead of the clock.** A panel's window ends at now, and a few events of the future lie in every pane that is about to open. So panes end at the clock, and take those rows in as it passes.

**Deletes.** The rows that a delete hides are found in the blocks of the position before it, and subtracted. Searching all history takes long, so the panes are marked and repaired
newest first, and an alert waits only for its own. A pane that can't subtract, such as one that lost its maximum, is built again. Retention needs no repair: it is the window's edge.

**Where.** One view covers eight shards of a dataset on one node, or more in a small cluster, so that the largest tenant's distinct users are one set and nothing is translated between nodes.

**Who changes a view.** One step at a time for each dataset: advance, repair or build. Each publishes an immutable state. A build thus never has to catch up, and is shared by all the views that lack its rows.

## Against shelves

Shelves lost, and were deleted in 8251dcd. The last commit that has them is 4b5de55.

```sh
go run ./bench/standard --binary SHARDLOG --rate 200k --warmup 150s --duration 90s --dense 5m --history 3M --seed SEED --cores 0-5 --gen-cores 6-7 -- --replicas 1 --log 1 --blob 1
```

Four pairs on one quiet AMD EPYC machine, each on eight cores of its own, two with each build first. There was one copy, alerts' windows were full, and panels' were thin. No answer was wrong.
The newer build also has the round's cheaper compaction. In brackets: the ten largest tenants.

| Seed | Query nodes' µs an event, bc6673b | ad234d9 | Ratio | Panel p99 in ms, bc6673b | ad234d9 | Largest query node in GB, bc6673b | ad234d9 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 2.90 | 1.66 | 0.57 | 238 (238) | 41 (37) | 4.8 | 6.0 |
| 6 | 2.95 | 1.71 | 0.58 | 55 (65) | 41 (50) | 4.3 | 6.0 |
| 7 | 2.66 | 1.66 | 0.62 | 52 (54) | 32 (34) | 4.6 | 4.6 |
| 8 | 3.61 | 1.98 | 0.55 | 73 (76) | **152 (156)** | 5.1 | 6.1 |

Four more pairs with seed 5, of 978d5f3 on noisier machines, gave 0.49, 0.54, 0.68 and 0.52. There the ten largest tenants' panels had 29, 85, **226** and 65 ms, against 234, 202, 192 and 226.

In the table's runs, alerts' p99 was 12 to 17 ms for both. The whole cluster's peak memory was 9.5 to 10.4 GB before and 9.2 to 10.2 after: a dataset's work is now on one node, so the two are less even.
Most of it is the cache of columns, and views themselves held 0.1 to 0.4 GB a node.

| Goal | Result | |
| --- | --- | --- |
| 0.4 of the query nodes' CPU | 0.55 to 0.62 | **missed** |
| Sliding Q2 and Q3 at 100 times ClickHouse | 44 and 19 times, from 19-25 and 9-13; one run, on busy cores | **missed** |
| All query nodes restarted over 200M rows: alerts back in 10 s, panels in 30 s | Alerts 11, 9 and 8 s, on three successive builds; panels 31 s each time. bc6673b took 45 s for both, in one run. | alerts met, panels **missed** |
| One of two query nodes killed at 400,000 events/s: back in 10 s | 35 s, in one run, with panels waiting up to 14 s for their builds | **missed** |
| 1,000 alerts a tenant for 3 times the CPU of 100 | About 6 times, and alerts missed their limit in the minute's rush (p99 0.9 s) | **missed** |
| No more memory | The same in all, but up to 1.4 times on the largest node | **missed** |
| A smaller query path | `query`, `engine` and `replay` grew from 16,600 lines to 24,700. Views are 4,400 and replaced 2,800; the rest is other features. | **missed** |

[The cost of queries](query-cost.md) is a later look at these goals.

**Where the time goes.** The profile is flat. Of 1.5 µs an event in the best run:

| | µs |
| --- | --- |
| Each query's fixed costs: HTTP, calls, the log's position, planning, waking threads, finishing | 0.47 |
| The shared pass: running 120 views over each table | 0.25 |
| Fetching, decoding, gathering and sorting its rows | 0.24 |
| Queries scanning their edges and the newest blocks | 0.21 |
| Encoding panes and rolling them up, mostly sorting for percentiles | 0.14 |
| First-time queries, collection and the rest | 0.16 |

The prototype's 0.8 µs had none of the first row. An alert costs about 3 ms each time that it runs and 2 ms a minute to keep, which is why ten times the alerts cost six times as much.

## New panels held up a dataset's other views

At 40M events/s, 10 to 20 new panels over 100M rows took 27 to 30 s. Meanwhile the same tenants' alerts took 16 to 20 s, with over 1,000 fresh blocks each: their views had stopped advancing.
Builds already went in steps of 2M rows, with advances between. But a step for many costly views uses over a second, and so the scheduler counted it as huge. Huge jobs share a third of the processors, and the tenant
that has used least goes first. So the step could wait for the whole of another tenant's scan, and the next advance with it. Now a step is huge only after 8 s.

This was measured with a throwaway test of one node in one process: six cores, 30M rows, 210,000 events/s, 20 alerts, and 16 new panels of two sketches each. In half of the runs another tenant had an endless scan,
simulated by a job that only computes. Each range is of three runs.

| | Longest time without an advance | Most blocks that an alert scanned | New panels' median | The other tenant's processor seconds |
| --- | --- | --- | --- | --- |
| No other scan, before | 7.0-7.3 s | 352-362 | 14.3-14.7 s | |
| after | 2.2-2.5 s | 112-123 | 9.6-10.3 s | |
| Beside the scan, before | 20-23 s | 1,028-1,151 | 25.6-26.3 s | 37-38 |
| after | 3.0-3.2 s | 152-163 | 25.4-25.5 s | 38-39 |

The test reproduced the stalled views, but not the slow alerts or the refusals: its slowest alert took 58 ms before and 63 ms after. The large run has not been repeated. Beside the scan, the panels are as slow as before.
Also ranking steps ahead of their tenant's longer queries lost. Advances came no sooner, and 24 and 36 of about 125 alerts failed in two runs, most likely because the tenant's waiting scans made it count as swamped.

## Wrong guesses

- **That a repair is cheap because it finds few rows.** One user's rows are in nearly every pane, and a pane's pieces must be merged before anything is subtracted. That was three quarters of a repair.
  A large tenant's queries all stalled for 8 to 13 s on a cluster of 16 hosts, most likely for this. Now a query subtracts from its own panes as soon as the rows are found (89b7d10). That cluster has not been run again for it.
- **That waiting for a shared build always beats scanning.** A lone query over 512M rows waited 9 to 12 s for what it could scan in 1.5. It now waits about as long as the scan would take, and then scans.
- **That a step should give up on a blob after a second.** On a saturated cluster steps then fail, and each query scans for itself. Under contention steps now wait longer, and such queries are refused.
- **That a dataset's shards say how busy it is.** A backfill leaves it wide, and each group has its own copy of every view: 2,817 views for 1,995 queries. Small clusters now have larger groups.
- **That a restarted node soon learns its queries again.** It took a minute, with a pass for each alert: 57 s until alerts held their limit. Hence the file of repeating queries.

## Not done

- **A standby has no panes,** so a failover costs as much as a restart. [Saved slices](saved-slices.md) have since made both cheaper.
- **Predicates are not shared** between views. They are about 4% of the profile, also with 1,000 alerts.
- **The newest blocks are scanned one by one** by each query, at 7 µs a block. Gathering them into tables as they come, for queries and the next pass alike, might save a tenth.
- **A group's other shards are stored and compacted on their own hosts,** so a wide dataset's views fetch most of their blocks over the network.
