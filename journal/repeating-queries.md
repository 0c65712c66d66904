# Doing the work of repeating queries ahead of time

[Shelves](shelves.md) later replaced the bundles described here, and solved most of the last section. [Views](views.md) then replaced shelves, and all work ahead of time.

**Problem.** With results cached per block ([query caches](query-caches-and-hedging.md)), the standard load missed its limits on
waits. The answers' own statistics said why: a panel on its tenth refresh scanned 100 blocks and found none cached. Everything since a
query's last run is new to it, and compaction replaces much of what is not. For the largest tenant that is 12 million rows for each alert,
and a third of the alerts come in the same five seconds.

## Two designs

Both watch which queries repeat, and work for them in the background (`internal/query/ahead`). They differ in what a kept result stands for.

- **Along the log** (037d169, removed in c9a47cc). A result stands for a bucket of time at a position of the log, and every 2 s it takes in
  the blocks of the data records since. Compaction can't change it. Any delete spoils it.
- **Bundles of blocks** (9b96e5a, kept). A result stands for a list of blocks, each with a range of time and its number of hidden rows. Each block
  that compaction writes is scanned for all of the dataset's queries, and results are merged four or more at a time into a tree.

I expected the first to cost less, since it scans an event once where the second scans it again after each merge. It cost more.
The standard load at 700,000 events/s on seven cores, 140 s after 60 s of warm-up, one run each, with the same seed:

| | Query CPU per event | Alerts refused or timed out | Alerts p99 | Panels p99 |
| --- | --: | --: | --: | --: |
| Per block, on demand (589fc06) | 2.3 µs | 1,325 | 2.8 s | 3.85 s |
| Bundles, with a standby | 3.5 µs | 1 | 1.22 s | 2.0 s |
| Along the log, with a standby | 4.4 µs | 1,225 or more | not recorded | not recorded |

This run was spoiled for waits: to save time I ran the three clusters side by side on one disk, and acknowledgements took seconds
in all of them. The refusals include the warm-up. Only the CPU is worth much, and the first row did not answer everything.

I did not profile the loser, so these reasons are from its design. It reads the small blocks that ingest writes, where the fixed cost of a
block and of each group in it is spread over hundreds of rows and not 100,000. And 2% of events are late, so each such block touches most
of a window's buckets, each of which takes a pass and a new result. An engine that split rows by bucket in one pass would narrow the gap.
Compaction has already sorted the late events into blocks of their own, and bundles get that for nothing.

Bundles also need no invalidation. A scan checks each against its own snapshot, so a gap in replay, an old snapshot or a wrong
guess at the window can only waste work. `TestRehearsalsNeverChangeAnAnswer` rehearses and scans at random positions and windows through
deletes, expiry, compaction, restamps and late events. It caught each of four bugs that I planted in that check.

## What the CPU goes on

A profile with labels, at 77b6677, 150,000 events/s, on a shared machine. Shares of the query nodes' CPU:

| | |
| --- | --: |
| Scanning ahead: blocks from the first compaction | 20% |
| the same rows again, after the second | 11% |
| Scanning on the standby | 13% |
| Scanning two seconds before a query | 10% |
| Scanning and merging while a client waits | 20% |
| All else: building bundles, fetching, parsing, HTTP, garbage | 23% |

So working ahead is not cheaper than scanning on demand over a run of minutes. It moves four fifths of the scanning out of the wait, and spreads
it over the minute. Queries on `user_id` are a third of it all.

## The standby

A cold node would have to scan five minutes of events for every rule at once, so the second node of a shard keeps results too. At first it
did all that the first does on compacted blocks. Now it leaves out blocks that will be merged again, which bounds its debt at about a
million rows a shard, and drops their columns after six seconds. With the collector set to run at 40% growth, the larger node's peak fell
from 3.6 to 2.0 GB at 200,000 events/s. The CPU did not fall measurably (2.8 and 2.9 µs an event, while the other roles rose by up to 15%
with the machine's load). The setting is now 60%, since marking also takes processors from queries.

## At full rate: still a miss

The standard load at 1M events/s on ten cores of a quiet machine, 200 s after 60 s of warm-up, 30M rows of history, one seed, one run each.
Neither gave a wrong answer or refused a request. Both kept 8.9 cores busy.

| | Alerts p50 / p99 / p99.9 | Panels p50 / p99 | Long panels p99 | Acks p99 | Query CPU per event |
| --- | --: | --: | --: | --: | --: |
| Limit | 100 ms / 1 s | 250 ms | 2 s | 500 ms | |
| 41e47a7 | 14 ms / 1.94 s / 5.2 s | 26 ms / 1.2 s | 620 ms | 445 ms | 4.3 µs |
| b1258e4 | 15 ms / 330 ms / 800 ms | 32 ms / 1.04 s | 690 ms | 560 ms | 4.1 µs |

The first run had one stall of five seconds, at a minute's start, in which small tenants' queries found nothing cached. That looks like races sent
to a cold node, so b1258e4 stops racing, and standing by, while the processors are busy. The stall did not recur. I expected the CPU to fall by
a quarter as well, and it hardly moved; I don't know why. So at this rate there should be no warm standby, and recovery from a lost query node was not measured.
At 200,000 events/s on seven shared cores, two runs gave alerts 21 and 25 ms at p99, and panels 47 and 80 ms: the misses come with a lack of idle processors.

Late in the second run the slowest queries scanned 14 to 21 million rows, so their results had been evicted or not yet made. Evicted ones were
being made again at every compaction, which could feed on itself. Now they wait until their query is near. That change is not measured, and there is no
run of per-block caching alone under the same conditions.

## Decoding the same columns again

Profiles of six query nodes at 1M events/s over 2 billion rows had 41% of the CPU in decoding. I suspected the time column and the windows' edges, but
it was spread over keys, filters and arguments, and 90% of it was for whole blocks. Rehearsal went query by query, so a backlog larger than the cache
was decoded once for each. Now sixteen queries take it together, two million rows at a time. With six queries, 36 MiB of columns, a 28 MiB cache and a
delete (`TestAfterADeleteRepeatingQueriesShareTheirReads`; three runs, shared machine), the blocks were fetched 0.4 to 0.5 times over instead of 3.9 to 4.4,
in 252 to 341 ms instead of 488 to 560. Joining a 32-bit column's planes in one pass took `BenchmarkPlanes` from 8.7–8.8 to 6.7–6.9 ns a value.
Neither is measured under load. The profiles can't tell deletes from evicted results, which this does not help, nor does it help scans that clients wait for.

## Overload

Jobs that have used least go first, so under lasting overload newcomers starve the rest and all time out. In a simulation at four times
capacity, 0 of 1,200 queries finished. Refusing a tenant's new queries while one of its own has waited 3 s lets at least 270 of a possible 300
finish, and none time out (`TestUnderOverloadWhatIsTakenInGetsDone`).

## Not solved

- **A delete of a busy user** spoils nearly every large block's results, and they are scanned again. Counts and sums could subtract the
  newly hidden rows instead, but extremes and distinct counts can't, and those are the dear ones.
- **Top users over a whole large dataset** take 300 to 550 ms even when nearly all is prepared. Each node must send every user's total.
- **A query repeated four times a second** over a sliding hour of 20M events (`bench/peers`) took 30 to 59 ms of CPU in two runs on an overloaded
  machine. A hundred times better than ClickHouse needs about 2 ms.
- **A second compaction** costs a second scan. Its output's result could be made from those of its inputs.
