# Two weeks of one tenant

**Problem.** The longest history ever tried was two hours. A median tenant keeps 6.5 billion rows in one shard, and what breaks there was known only on paper. So we stored that, ran it, and mended what broke.
[docs/sizing.md](runs/sizing.md#two-weeks-of-one-tenant) has the results. This page has how we got to them.

## Getting the rows in

| Option | |
| --- | --- |
| Through the API | One shard has one compactor, which would have needed hours. Many partitions would be quick, but would share out the very work that we wanted to see fail. |
| A few real blocks under many names | Wrong about disks, page caches and distinct values, and the oracle could not check it. |
| **Make the blocks outside the cluster, with its own parser and merger, and commit them to the log** | `bench/backfill`: 2 µs a row, or 8 minutes on 33 cores. Every event is different, and the oracle can compute any answer. |

The machines had 23 GB of disk each, so there was **one copy**, spread over ten hosts of three cores. That is harsher than a real cluster in one way: there the shard's own host has a copy of every block, and here nine reads in ten crossed a tunnelled network.

## What broke (3de7cc2)

Beside 400,000 events/s of the standard load, for nine minutes. No answer was wrong, but **34 of the 36 measured requests for the tenant's two all-history panels were refused,** and its alerts had a p99 of 1.06 s.

1. **Their views were never finished.** One node built them, two million rows at a step, in panes of 30 s that it then rolled up. That was some six hours of history in 10 s.
2. **Each refresh made it worse.** After half its timeout a query scanned the gap itself, on that one node, and timed out. The node fetched 500 MB a second for nothing.
3. **A delete's search took three minutes,** on one compactor. Its two stand-bys took the jobs for overdue and did the same blocks again. Meanwhile the views' own search for the same rows stopped their build.
4. **One scan filled every node's cache.** Query nodes went from 0.3 to 3.9 GB with columns that nobody would read again, and meanwhile other tenants' alerts rose to 0.9 s.

Metadata was no trouble: the shard had 30,800 blocks.

## What was changed

| Change | Before | After |
| --- | --- | --- |
| The inside of a long window is built in wide panes, each by a [long scan](long-scans.md) (cfc4557) | not done in 4 minutes | 35 s |
| A query waits for steps that are getting through a long gap, and does not scan beside them | | |
| Query nodes beside the copies do the compactor's search, and stand-bys leave it alone (4611b12) | 3 minutes | 7.6 to 7.8 s |
| They also fetch the deleted rows for views, with only the fields of the views that cover those times | | the next refresh, some seconds later, took 0.09 to 0.43 s |
| A scan that is larger than the cache is not cached, and the kernel does not read ahead of a column (9c2c01e) | 3.9 GB a node | 0.3 to 0.6 GB |
| A block is searched sooner (720b9b4; `BenchmarkDeleteSearch`, three alternating runs), in ns a row for one delete | 1.3 to 1.6 | 1.0 to 1.2 |
| and for 400 together | 13 to 16 | 5.8 to 7.0 |

All but the last two rows are single observations from runs that had other work going on.

**Who searches.** Compactors could have helped each other, but have no port for calls, and no way to share processors between tenants. The view's node could have searched alone and saved the vectors, but then a dataset without views has nobody to.
Query nodes had the budgets, and a helper that reads no log can't be stale. The compactor still writes the one record.

**A step must stay short,** since the dataset's views do not advance during it. Bulk steps and a repair's steps size themselves by the time that the last one took. That also fits them to the number of helpers without knowing it.

## Wrong guesses

- **That [saved slices](saved-slices.md) would make a restart quick at this size.** With one delete since they were saved, the panels were back in 36 s, no sooner than from blocks: that delete's rows must be fetched from every block first.
  With 300 deletes since, restoring took **four minutes**. A build now goes to the blocks when many deletes have hit a slice (e9da9de), and the panels were then back in 62 s.
- **That a burst costs one pass.** It does for the compactor. But each advance of the views began a repair of its own, up to 16, each a pass over everything. Five deletes a second for a minute left the long panels refused throughout,
  and short ones at 4 to 7 s. Repairs now give way to short windows, and to a new build once they would cost more (83ef144). That was not measured again.
- **That an announced search would go on by itself** once its delete had stopped waiting. A block with an older delete that was not announced waited for that one's turn, five minutes later.
- **That a panel which answered 40 ms after a delete had been repaired in that time.** It was too good, and it was: the generator had picked a filter that matches no rows. So that wait is still unmeasured.

**Checked.** Tests compare views with plain scans, and helpers' results with a local search, with helpers that work and with helpers that can read nothing. The checker passed with kills, pauses and cuts at 12,000 events a second
(seeds 1719 and 1720), and was required to reach both bulk builds and helped searches.

## What is still not flat

A lone delete reads one column of all history. It is now quick enough, since many nodes share it, but not cheap: see [the cost](runs/sizing.md#what-weeks-of-history-will-strain). These were weighed, and none was built into the product:

| Design | What it would leave |
| --- | --- |
| An index from each user to rows, for each closed hour | A search of one read an hour, for about 3 more bytes a row (worked out). The views would still fetch rows from every block: the standard load's deletes average 200,000 rows here, six or seven in each. |
| [Regrouping by user](deletion-vectors.md#the-second-design-regroup-a-closed-day-by-the-field-that-is-deleted-by), measured as a trial | Searches 40 to 110 times cheaper, and a user's rows in few blocks, for 0.93 µs on every event. That alone is 16% more than an event costs, where the goal allows 15%. It pays only for tenants who delete often and keep long. |
| Searching only when a query needs the blocks | Nothing to pay without long views. But every tenant of the standard load has them. |

Regrouping remains the next step, as a choice for each dataset. Until then, deletes that are sent together share one pass.
