# The steady cost of query nodes

**Problem.** In `steady`, query nodes took 1.6 to 2.1 µs an event. The goal was 0.75. At full size, views' steps were 41% of that: copying rows 18%, and starting over 17%.

**Result.** The goal is **missed**, and the settled cost is about what it was. Most of the copying and all of the starting over belong to the cold start, which lasts into the measured minute. Those are cheaper now. Once it is over, the profile is flat.

All runs are single runs of `bench/standard --seed 11` with one copy, at 200,000 to 500,000 events/s on three to five cores of a machine whose other cores were busy. Stacks were sampled with `perf` and sorted by cause. Two runs of one build gave 1.8 and 2.9 µs, so only the large differences between causes mean anything.

## Where it goes

At 76604a7c, with `--rate 300k --dense 5m`, the first three half minutes cost 6,980, 3,980 and 3,070 ns an event, and the next two 1,530 and 1,900.

| Settled | ns an event | |
| --- | --: | --- |
| Requests, RPC, fetching and Go's scheduler | about 500 | By the request or the second, so it weighs more at low rates |
| Folding | 250 | 56 of it is the cube that a tenant's views share |
| Intake | 235 | Numbering a many-valued field 57, late rows 35, decoding 28 |
| Queries' scans of kept rows | 130 | |
| Queries' scans of fresh blocks and edges | 100 | |
| First showings | 100 | |
| Slices | 85 | |
| Collecting garbage | 70 | 500 bytes are allocated for an event |
| Rollups | 60 | |
| The rest | 160 | |

No function has over 2%. A row is decoded once and copied once on its way into the flow. A tenant's views advance 0.64 times a second, and a block has 2,000 rows.

**Why views read rows again.** A merge of blocks never causes it, and nor do late rows or deletes. A flow started over only when a new view read a field that it lacked.

**The cold start** took 88 CPU-seconds beyond the settled cost: first builds 41, scans by queries that didn't wait for theirs 17, backfills 10, and starting over 8.5.

**The limit.** Decoding, numbering and one cube are about 150 ns. With every saving below that was not built, I estimate 0.8 µs at this size. Going lower needs fewer and cheaper requests, and no change to views gives that.

**Other loads,** after all of the changes but that for long strings, and with those of table views:

| | µs an event | |
| --- | --: | --- |
| `steady` at 500,000 events/s on five cores | 2.08 | Every limit held. Backfills lasted into the measured minute, and were 316 ns of it |
| `varied` at 200,000 on three | 3.09 | Panels' p99 **missed**, at 270 ms, and the cold start refused up to a tenth of the queries for a minute. Intake was 500 ns, over half of it for free text, and slices 306. At 76604a7c the same run was still in its cold start: 7.33, with five limits missed |
| 1,000 rules a tenant, at 100,000 on three | 5.36 | Every limit held. The cold start refused 5% for ten seconds. Requests and the scheduler were two fifths, folding a seventh |

## By what it is paid for

This is the measured minute of that run at 500,000 events/s, with 39 tenants. Counts are both query nodes' metrics.

| Paid for each | A second | Each costs | ns an event | |
| --- | --: | --: | --: | --- |
| Row that is backfilled | | 138 ns | 316 | The cold start's tail. It is over once a window has passed |
| Pane that is folded | 297 | 0.5 ms | 287 | Table views are about 110 of this and the rollups |
| Query, apart from its rows | 91 | 1.5 ms | 274 | HTTP, planning, merging panes, finishing and the reply |
| Row that a query scans | 40 million | 2.5 ns | 199 | 80 for each event: both ends of each window, and first showings |
| Row that is taken in | 500,000 | 194 ns | 194 | Decoding, numbering and copying |
| Wake-up | | | 159 | Go's scheduler |
| Collection | 0.22 | 350 ms | 155 | 760 bytes are allocated for an event, and no caller has over 14% |
| Fetch of a block, and record of a log | 464 and 547 | 70 µs | 145 | With RPC |
| Slice | 3.6 | 13 ms | 89 | |
| Advance, apart from its rows | 25 | 1.7 ms | 85 | |
| Rollup or repair | 70 | 0.5 ms | 76 | |
| Description of a dataset | 20 | 0.6 ms | 26 | |
| The rest | | | 49 | |

Only intake, backfills and part of folding follow the events alone. The rest follows tenants, rules and blocks: a tenant here has only 13,000 events a second, and 2.3 queries.

## What gained

| Change | Measured by | Before | After |
| --- | --- | --: | --: |
| Open segments are cut when the flow gains a field, and not read again. A view that needs the field gets a build for those times | CPU-seconds of starting over, at 200,000 events/s | 5.8 | 3.6 |
| The dictionary has buckets of four slots, which it searches without branches, and takes short strings as they are | `BenchmarkNumberStrings`, ns a row while it grows | 56 to 59 | 41 to 44 |
| | The same, once it has grown | 24 to 28 | 21 to 24, and no gain in a rerun |
| Numbers are appended without a copy between | `BenchmarkFlow`, ns a row | 144 | 138 |
| Long strings are looked up many at a time | `BenchmarkAppendFreeText`, ns of user time a row | 235 to 280 | 160 to 185 |
| A backfill runs beside the maintainer, in parts of 2 million rows | Not timed alone. It saves no CPU, but advances no longer wait for it | | |

## What lost

| Tried | Why it went |
| --- | --- |
| No backfill at all | It saves 1,200 ns an event for half a minute, and then costs 170 to 290 for four minutes. Alerts' p99 was 29.5 ms for 18 |
| Allowing 60% of garbage, for 25%, while the heap is under half of the budget | Two runs side by side at 300,000 events/s: 2.71 µs with it and 2.86 without, but the profiles give 2.99 and 2.97. The cold start leaves the goal that high anyway, page faults took back about half of what it saved there, and the peak was 13.3 GB for 10.8. Both runs **missed** four limits, the one for acks too, on a crowded machine. A node that has run for an hour might gain 3% |
| Prefetch hints in the dictionary | Fine in the benchmark, but 67 ns an event on a node, where plain loads take 19 to 25. Probably a hint that misses the TLB is dropped |
| Huge pages for the dictionary, and pipelining its lookups | No gain |

I had guessed that summaries doubled panels' p99 because a panel with a view still reads their directories. That is 4 to 11 ns an event, so I left it. **The cause is still not traced.**

## Not built

| | Estimated saving |
| --- | --- |
| **Read a cold tenant's rows into the flow first,** in segments that can gain a field, and build all views from there | 24 of the 52 CPU-seconds of builds and backfills. The best next step |
| One evaluation for the rules that are due together. They already share `now()` and one question to the log | Not estimated |
| Advances that copy less of their state | 20 ns |
| Keeping a sliding plan at first sight | 13 ns |
| A kernel for the cube's extremes | 12 ns |

## Tests

The fault checker and the random-policy test catch a segment that is folded for a view whose field it lacks. The random-policy test did **not** notice when the guards against an overtaken backfill were removed, so `TestABackfillThatIsOvertakenGivesThePlainAnswer` holds one back on purpose, and notices both.
