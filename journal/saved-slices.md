# Saving views as slices

**Problem.** A node that restarted or took over built its views from blocks, in time proportional to the history that panels cover. Over 200M rows panels were back in 31 s, and two weeks of a median tenant are 6.5 billion.

## What a slice is of

The obvious slice is "the panes as they were at position P", with the rest replayed. But the records after P name fresh blocks, which are collected within a minute or two. After that nothing says which
rows of a compacted block came after P. And one event in a thousand is days late, so every old pane keeps getting rows. These were considered on paper, and only the last was built:

| Design | Why not |
| --- | --- |
| Save panes, and let a Data record spoil the slices that its times overlap | Every fresh block spans days. |
| Save panes with their counts of rows, and trust one whose count is unchanged | It is safe, but at any real rate every hour has had a late event since. |
| Give each block the range of positions that its rows came from | Merges of late events mix old and new, and old blocks have no such range. |
| Save a result for each block | Loading takes time by the block, of which two weeks have 15,000. |
| **Save results over a range of time and a list of blocks** | It takes a second scan, since panes also hold the rows of blocks that are about to be merged. |

Blocks never change, so such a slice is right for as long as its blocks are live. The shard drops it with the first of them. That one rule also gives collection and erasure: a slice holds only values from blocks that
are still there. Late events are in blocks that it does not list, and a reader scans those. Deletes since its position are subtracted, as they are from panes.
Slices are by shard, not by group of shards, because only a shard's own log knows when a block goes.

## Figures

**Against history.** `go test ./internal/query -run '^$' -bench Rebuild -benchtime 1x`: one node on four busy cores, blobs in memory, three small panels over all history, three runs.

| History | Rebuilt from blocks | From slices | Processor time to save them |
| --- | --- | --- | --- |
| 4M rows, 4 hours | 80-109 ms | 1.5-2.3 ms | 0.05-0.06 s |
| 16M, 16 hours | 129-229 ms | 2.7-4.2 ms | 0.27-0.32 s |
| 64M, 64 hours | 553-807 ms | 7-10 ms | 1.2-1.3 s |

So it is **not flat**: it grows by the hour of history, though no longer by the row. Saving costs about as much as one more build. A result that lists most of its rows' values, such as an exact count of users, should gain far less; that was not timed.

**Under the standard load,** on an 8-core virtual machine, one run each. Windows were 73% full for alerts and 33% for panels. No answer was wrong.

```sh
go run ./bench/standard --rate 100k --history 200M --warmup 170s --duration 100s --disturb kill:all-query@5s --disturb kill:query@60s --seed 11 --cores 0-6 --gen-cores 7 -- --replicas 1 --log 1 --blob 1
```

| Build | Back after all were killed | After one was | Panel p99 apart from those | Longer panels |
| --- | --- | --- | --- | --- |
| 2632aa6 with slices switched off | 4 s | 1 s | **550 ms** | **7 s** |
| Just before 2632aa6 | 4 s | 1 s | 132 ms | 45 ms |
| 964f406 | 5 s | 1 s | **1.48 s** | 320 ms |
| 19cedcc | 5 s | 4 s | 72 ms | 62 ms |

The goals of 10 s for alerts and 30 s for panels are met here, but **these runs don't show that slices did it:** without them the restart took no longer, and used as much processor time (71 s against 73 in the next 50 s).
In a profile of the third run, over half of it was scanning, and reading slices was under 2%. Alerts, the last two minutes and, in the first three runs, windows of 15 minutes are not saved. The earlier runs that took 18 to 35 s had two to four times the rate, and have not been repeated.
The last run missed the level of memory (+43%), as two restarts emptied the caches.

Both misses came 91 s after the restart, most likely for this reason. Of two nodes that start together, the first found the other newly started, stood in for it, and handed its shards back cold after 90 s, the second kill having wiped what it had built meanwhile.
Nodes that restart together now keep their own shards (19cedcc).

## Making them cheaper

Saving took 13.0 processor-seconds for 80M events, or 165 ns each, in the run of [the cache's page](cache-by-need.md). For the largest tenant's 97 panels, a minute of 1.8M rows cost, in ns a row:

| | Users: distinct counts and top ten | Counts, sums, extremes | Percentiles | Decoding | Others | All |
| --- | --: | --: | --: | --: | --: | --: |
| No dictionaries, as before | 142 | 86 | 40 | 16 | 27 | 311 |
| One for each slice | 111 | 84 | 39 | 16 | 28 | 278 |
| **The node's** | 87 | 87 | 42 | 17 | 27 | 260 |

- **One pass for a cell.** Each dashboard, and each resolution, used to fetch, decode and number the same blocks for itself.
- **A minute's result of over 2 bytes a row is not saved.** An unfiltered count of users has 2.7, and is estimated to be at most twice as quick to read as its blocks.
- These three together: 13.0 seconds became 6.3. They were not timed apart in a cluster. The cube came later, and was not timed by itself here.
- **Messages.** In the `varied` run saving took 460 ns an event, most of it in zstd: a tenth of the messages repeat, so they had a dictionary, and any part of a block needed all of it. They are now kept in row order, which is 2% smaller too.

**Deriving slices from panes** would cost nothing, and was rejected again for the reason above: a pane is not of a list of blocks.

A run with dense history saves all of it 60 to 130 s after the start, once the panels have come three times. So a warm-up of 90 s counts part of that as the cost of new events.
**Saving from the second run** (`savedRuns = 2`) was meant to find the build's columns still cached. At half of `steady`, one run each, query nodes fell from 1.84 to 1.46 µs an event in the measured minute.
But saving took 13.4 seconds in all, against 12.3, and alerts waited longer during the warm-up. It had only moved the work out of sight, and was dropped. It does show that about 0.4 µs of that run is this backlog.

Since then [a first build leaves its results to the slices](builds.md), and a slice with many deletes is saved again soon.

## Across builds

Slices were keyed by the build, which took four bug fixes to identify, and made every upgrade start cold. They are now keyed by [what results mean](../docs/internals/formats.md#changing-what-sql-means). The price is that a developer must raise a number.
616 pinned queries, which call every function, catch a change that was overlooked, but only for their own inputs. The corpus holds the saved bytes, and not a hash of them, because an encoding has no fixed order.

## Not done

- **A standby still has no panes of alerts,** and those are most of a takeover's work.
- **After a delete, a reader searches each slice's blocks** until the slice is saved again, up to six hours later. Results that can't subtract, such as most distinct counts, are scanned.
- **A query that has no view yet does not use slices.**

## Wrong guesses

- **That erasure could go on picking blocks at random.** Each rewrite voids an hour's slice, so a pass would have had every hour saved as many times as it has blocks. It now takes an hour's blocks together.
- **That there is one place where blocks are removed.** A second had been added for speed while this was written, and slices outlived their blocks: the test that compares restored views with scans gave
  97,300 rows for 86,499. Readers now check the list themselves too, so that such a mistake costs a scan and not an answer.
