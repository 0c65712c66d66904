# Keeping to a small budget under attack

**Problem.** With budgets of 128 MiB the checker's hostile tenant took query nodes to 1.36 times that, where 1.25 is promised, and up to 49 of the others' requests failed.
The checker shows only peaks, so I sampled each node's resident memory every 10 ms, and took the runtime's figures and a heap profile whenever it was high.

**What 128 MiB holds.** The binary's pages are 26 to 39 MiB, by how the kernel maps them, and the runtime's limit is 102. Of that, 24 went to partly filled spans, 8 to stacks and the collector's tables,
and 60 was live. So the collector's goal was the size of the live heap, it ran without pause, and anything at all came on top. The attacks differed only in what that was.

| Attack | Peak before, in budgets | Cause | Mend |
| --- | --: | --- | --- |
| `long-texts`, `costly-constants` | 1.34, 1.26 | The SQL parser's C heap was charged to the query, but the collector did not know of it | The runtime's limit is lowered while the parser runs |
| `strangers`, `slow-bodies` | 1.30, 1.42 | 1,000 connections were allowed whatever the budget, at 30 KiB each | 409 at this budget |
| `composite-statements`, `costly-alerts`, `largest-bodies` | 1.22 to 1.25 | What was charged came on top of garbage | Whoever allocates much waits for a collection if the heap is full. That replaces two such rules, for strings and for bodies |
| `costly-functions` | 1.20, and 1.39 in the next run | A function over an array or a pattern's matches takes up to 25 times its argument, in one call | Such calls take turns by size |
| All | | Each of 12 threads has spans of its own, and makes garbage | One processor for each 32 MiB |

Those are single runs on 8 cores of a busy machine whose kernel mapped the whole binary. Views now also give up more when the heap is full ([views.md](views.md)).

**The others' failures** were timeouts, and then refusals because of those. I did not find one cause, and changed two things that could each explain them. Whoever forces a collection now rests for as long as it took, since
they had come back to back. And a tenant gets at most half of the slots for light jobs: its use is known only when a slot is given up, so 64 queries that began together, each with a constant that can't yield, had taken them all.

**Fewer connections made a new failure.** One tenant's slow bodies then filled the table, and 85 of the others' writes timed out. Each kind of body had a bound of its own, and together they were more than the table.
Now a tenant's requests may take half of it, and a connection whose request was refused is the first to go.

**Not done:** dropping the binary's pages with `madvise`. It would take a tenth or more off every figure here, and free no memory on the machine, since those pages are shared and clean.

## Variations

Twelve attacks of my own, 8 s each at 128 MiB on the same machine, found what the list does not. They are not in the checker.

| | Before | After | |
| --- | --: | --: | --- |
| A stranger sends 3,000 short header lines on each connection, and never the last | 1.36 | 1.03 | The HTTP library bounds a header in bytes, and takes over 100 for each line. Now 128 lines are allowed. |
| Huge OTLP requests beside huge batches | 1.86 | 1.16 to 1.19 | Conversion and ingest each admitted one request past their share. They now have one ceiling. That gave 1.18 to 1.32, until a large allocation also emptied the pools of buffers |
| `SELECT *` over 9,000 fields, from 50 callers | 1.22 | | Left |
| Exports of long, repeated, or 9,000 different fields | | 1.08 | They were outside the budget, and not measured then |

## Replaying a long log

`TestTakeoverAgainstTrimming` at full size has a query node replay two million records in 30 s, while it is paused for three quarters of the time. The guess was that replay's own code was slow.
It used 2 s of processor in 20, and waited for the rest: a subscription asks for its next page only after the last, and the sequencer spent half of its time on the search for orphans, which looked up two million names for each page of the listing.

That search now compares eras first, and rests for as long as a page took. That alone still failed. A follower that starts far behind now also reads ahead, and a compaction finds its inputs without looking at every block.
The replay then took 11 s, bound by the processor. Starting from the log's own catalog would have spared the replay altogether, and would also have left the test with nothing to test.
