# Table views

**Problem.** With [summaries](summaries.md) on, `whale` still showed 0 to 6% of a new dashboard's panels within 250 ms. Nobody had traced why.

## What a first showing waited for

Every query was logged on its leaves, in half of `whale` at 76604a7c (300,000 events/s, four cores, one copy). The fill had left the dataset 32 shards wide, and a quicker fill leaves it 64.

| Panels | What they did | Wait |
| --- | --- | --- |
| About 70%, served by stored tables | Scanned 5 to 11M rows in 750 to 1,200 blocks, which took 20 to 440 ms of CPU each. Most were fresh blocks, or had yet to get a summary | 0.2 to 1.7 s |
| The others | Waited for one build, which had a top ten of users in it and first gave the flow their fields | 2 to 5 s |
| All, a second later | Got views of their own, and slices | |

Alerts waited for their builds in the first minute. After that they waited while the set's goroutine read five minutes of rows into its flow.

**A wide dataset is the hard case, and a backfill makes any dataset wide.** Each of 64 shards gets 9,400 events/s. It gathers them for 28 s before a merge, and its minute has too few rows for a large table.

## Options

| Design | Why not |
| --- | --- |
| Merge and summarize sooner | Blocks and pieces get smaller for good, and cost more for each row. Half of the wait would stay |
| Read the newest rows from the flow, and the rest from summaries | Summaries go by block and the flow by time. They meet only at a cell's end, so 30 s of rows are left on average |
| Cache the shards' tables merged | Each fold of late rows replaces a source, so the merged table is void for its first quarter of an hour |
| A view of an ordinary `GROUP BY` over a table's keys | Every pane would have to be turned back into classes, and a threshold's key has no exact SQL. Grouping by six fields is also far slower than the tabulator |
| A component of its own, beside views | It would repeat epochs, late rows, repairs, builds and memory |
| **A view whose partial result is a table** | Chosen |

Only the last was built. The engine has a third kind of state, whose encoded form is the classes themselves. So folding, late rows, rollups and builds from summaries needed no change.

**Deleted rows stay beside the classes,** as in a summary, and each reader subtracts them. Repairing a pane then copies a few rows. A pane that has lost one event in 64 is built again.

**Each table is a view of its own.** One view for all would number the shared keys once, which is 43% of the folding. But tables come and go with wishes, and apart they are folded side by side and built each from its own summaries.

## Which tables

Shares are of 6,000 generated panels, by `go run ./bench/summaries`. Rules' thresholds add about four points to the standard load.

| Learned tables | Standard | `varied` |
| --- | --: | --: |
| As before | 77% | 58% |
| Sparse fields that no event has two of share one table, and each key gets its distinct counts | 83% | 63% |

- **The sample's size used to decide the set,** since a small one makes every table look dear. The budget is now for summaries of 4M events.
- **A thin shard's minute leaves out the large tables.** Keeping them took about 490 ns an event at 19,000 events/s, against 200 without. Table views make those from the rows, and so must the hour. A run of minutes does not show that second reading.
- **Trying each field in each table to find the groups** took 500 ms a shard, and a field of one service kept three others out. Comparing which rows have them takes next to nothing.
- **A threshold is wished for bare** once two queries have it. They used to need the same other fields too.
- **Tables are learned again** only if a field of the first has gone, its classes have grown eightfold, or there are over twice as many keys to be had. Any looser rule would have history read again whenever two samples differ.

Not served are filters on one service's own fields (6%), top users (2%), and sketches or extremes beside a second unusual field.

## Figures

Half of `whale` with five dense minutes and one copy, on a machine that others kept busy. Each row is one run, so none shows a small difference. No answer was wrong.

| Build | Load | Served first showings | All within 250 ms | Panels' p99 | Alerts' p99 |
| --- | --- | --- | --: | --: | --: |
| Before | 300,000/s, 4 cores, 32 shards | 0.2 to 1.7 s | | | |
| Table views | 350,000/s, 5 cores, 64 shards, 60 s of warm-up | 20 to 120 ms | 72% of 29 | 1.8 s | 670 ms |
| And the new learning | The same with 90 s, on a far busier machine | | 11% of 44 | 2.3 s | 86 ms |
| And kept results, early catch-up, shared scans and instalments | The same. The disk twice stalled ingest for 30 s | 420 ms at the median, of which the leaves took about 80 | 5% of 60 | 1.3 s | 112 ms |

Query nodes took 2.5 to 2.7 µs an event, and 3.4 in the last run, which saved a quarter fewer. Table views are about 350 ns of that, and slices 10 to 16%.

**The bars are missed.** What still waits:

- **The cold start.** Table views that no stored table feeds are built from rows, which took 27 of its 148 CPU-seconds. Queries were refused for 45 to 70 s.
- **Bursts.** The load's new dashboards all refresh at one instant, about 107 panels at 8 to 9 ms of CPU on each node. Of that, 42% was the newest rows and late rows that were still owed, 22% blocks and 22% tables. So table views now take in late rows early, and a repeating panel's result is kept beside each stored table. Neither was timed by itself.
- **A first showing waited in that burst twice.** In the last run 95 of 100 served reads took a leaf under 250 ms, but half began only when the burst had drained. A request for instalments first has a round that sizes it, and that reply queued for a processor behind all repeating panels. It now takes none. The gain is not measured.
- **Panels that no table serves,** 1 to 4 s.
- **The second or two after a delete.**

**The run that was to measure it collapsed.** Its cores filled at half the usual speed, and the hypervisor took some. The dataset was 32 shards wide, so one query node had it all. The cold start never ended in 230 s: most queries and alerts were refused, the set advanced 16 times, and no table view served anything. Views failed 49 times, and the one reason that was logged is that expressions took too long. Whether table views make such a collapse likelier is not known. Compare with `KeepsTables` false on quiet cores, and try building those that need rows after the panels' own views.

`bench/variables`, on four cores, showed 61, 66, 87 and 83% of its panels within 250 ms in its four rounds. It has no table views.

**A fault that was found.** A planted bug in the tabulator made a merge lose all of a sparse table's classes. The view kept a fragment without a table, and each query that read it panicked from then on. A merge that loses events now fails, and any query that panics has its views dropped.

## Since

They no longer come by the rate alone: [a set needs new panels too](cold-start-cost.md).

Their reach was 62 minutes, and the window moved only with queries. So a pane's deleted rows could stay in memory for longer than the hour that c1638c7 promised. It is now 56 minutes, and moves with the clock. Building such panes again would have scanned the whole hour after most deletes.

## Left

- **A window's first partial minute is scanned.** With full windows that is 30 s of rows, so served panels get their own views after their first showing, and table views are then a cost on top of those. Keeping panes of 15 s would take about 1.8 GB for each 300,000 events/s.
- **Slices stay** for the panels that no table serves. Without them a restart would scan those panels' whole windows.
- **A saved dashboard wishes only when it is opened.** The page turns its panels into SQL, so a server would need a second translator.
- **Wished tables take far over 5% of a thin shard's bytes.** A day of `bench/variables` has 900,000 spans in each of 16 shards, and its tables took 35% of their blocks. Cells of an hour for the older days would leave about 21%. The classes hardly grow with the rows, so only summaries across shards would reach 5%.

## Removed

Table views served 1.7% of `steady`'s queries and cost its query nodes 0.12 µs an event. They made `whale`'s cold start refuse queries for half a minute. A trial that extended them to all tenants doubled the query nodes' cost, because the cube already folds each event once for half of all panes.

Commit d60d1027 took them out, and 8d5259aa still has them. A busy dataset's new panel now reads stored summaries, and scans the newest minute or two. The bug TAB4 went with them.
