# Deletion vectors, and who waits for the search

**Problem.** A delete is a condition, so a panel over all history could not be answered until every block had been searched for it. Each query node searched for itself, again after each restart, and once for each delete.
With [erasure put off for a week](lazy-erasure.md), thousands of deletes can be pending, so that had to change first.

**What was built** (9f0fa28).

1. *Search for many deletes together.* All conditions of the form `field = value` or `field IN (…)` are one hash join with the column. It tells which delete hid each row, which views need to subtract them in order.
2. *Save the rows with the block.* A compactor writes a deletion vector for each block. The condition stays the truth: a reader without a vector searches, so a lost one costs time and nothing else, and a backup leaves them out.
3. *Search before the delete is written.* The delete is announced, the vectors are saved, and then it takes effect. The wait moves from the tenant's dashboards to the one call that caused it, and is 10 s at most.

A job that sends a thousand deletes in turn would, by the third, have a thousand passes. So a delete that follows closely on another is written at once, and those are searched for together afterwards.
**Queries do wait after such a burst,** for one pass however many deletes it has.

At 6.5 billion rows one compactor was too slow, and [query nodes now share the search](two-weeks.md).

## Against bc6673b

`bench/deletes`: one dataset, one shard, one copy, users by Zipf 1.05, and a repeating panel over all history. Every answer was right. Three 8-core virtual machines each ran both builds, one after the other.
The new build was 9f0fa28 shortly before it was merged, so both had the same result caches. Ranges are over the three runs, and over the four lone deletes of each.

| | 48M rows, old | new | 512M rows, old | new |
| --- | --: | --: | --: | --: |
| A lone delete waits, ms | 3-12 | 69-364 | 3-7 | 821-1,596 |
| The next panel waits, ms | 13-412 | 3-20 | 100-3,002 | 47-629 |
| CPU for those four, all roles, s | 4.9-8.5 | 3.0-4.4 | 30-63 | 15-52 |
| After 250 deletes the panel waits, ms | 309-685 | 80-133 | 54,001-78,797 | 2,469-4,149 |
| CPU for that burst, s | 14-20 | 3.7-5.8 | 484-700 | 34-55 |
| The panel after a restart, four deletes pending, ms | 219-323 | 112-202 | 1,641-3,152 | 1,027-1,576 |
| The same after the burst, ms | 135-352 | 127-234 | 1,100-1,535 | 1,324-1,995 |

The last row is a loss at 512M: by then the old build had rewritten everything, and the new one still has 254 deletes to apply.

## Which parts pay

The same at 512M rows on 36f5c1d, which has views, with parts switched off by their thresholds. Each machine ran all three, in another order.

| | The join alone | Vectors after the delete | Vectors first (chosen) |
| --- | --: | --: | --: |
| A lone delete waits, ms | 3-10 | 3-9 | 766-1,650 |
| The next panel waits, ms | 188-2,293 | 265-3,565 | 32-858 |
| CPU for those four, s | 22-39 | 29-51 | 17-27 |
| The panel after a restart, ms | 1,763-1,992 | 967-1,240 | 974-1,219 |
| After 250 deletes the panel waits, ms | 10,555-12,580 | 8,716-11,656 | 11,132-11,763 |
| CPU for that burst, s | 24-27 | 28-35 | 35-53 |
| The panel after another restart, ms | 2,660-2,839 | 1,233-1,458 | 1,209-1,627 |

Saving vectors after the delete is the worst of both: the compactor's search comes on top of the one that queries have already done. For a burst the join alone gives all of the gain, and is the cheapest. Vectors pay when they are there first, and after a restart.
On that commit the panel after a burst took 9 to 13 s with or without them, about as long as building its view. A query now scans instead of waiting that long: in one later run, on 128M rows and another machine, it took 0.3 s.

## The second design: regroup a closed day by the field that is deleted by

Built as a trial on the real block format and engine in a775796, and removed in 3c699c9. It was never part of a cluster. One day of 64 blocks of a million narrow events, on one processor of a busy machine; three runs, with equal answers in both layouts.

| | By time | By hash of the user |
| --- | --: | --: |
| Regrouping, ns a row | | 923-952 |
| Searching for 1 delete, ms | 81-178 | 1.6-2.0 |
| for 10 | 509-544 | 14-17 |
| for 1,000 | 719-873 | 320-336 |
| Rows that erasing 10 deletes rewrites | 100% | 13-17% |
| 100 deletes | 100% | 75-87% |
| 1,000 deletes | 100% | 100% |
| A panel of 5 minutes, ms (MB read) | 3.0-3.1 (0.7) | 8.2-8.5 (4.7) |
| of an hour | 18-20 (7.7) | 25-28 (14.4) |
| Bytes a row | 18.8 | 18.3 |
| Rows in the largest block | 1.0M | 6.9M |

**It does not help erasure** at the standard load's thousand deletes a week, which I had thought its point. **It does help the search, by 40 to 110 times, and vectors don't:** they make it happen once, but once for every delete, over all history.
That pass cost 2.5 to 6 s of compactor and blob CPU at 512M rows, so 5 to 11 ns a row. An event that is kept for 14 days, with a delete every 10 minutes, is searched 2,016 times: 10 to 22 µs by extrapolation, against 0.9 to regroup it.

So **the cost of deletes is not yet flat in history,** and on paper regrouping wins from about the 100th to 200th lone delete that a block meets. Vectors were kept because they serve any condition, and are needed for the days before
a block is regrouped and for the week before it is erased. The trial is no product: it holds a whole day in memory, makes a busy user's block too large, and has to be told the field. The next step is to regroup
about 8M rows at a time into 32 blocks, once they have been searched 128 times by one field, or as erasure rewrites them anyway.

## Wrong guesses

- **That parsed conditions could be cached like any others.** A list of 860 ids is 15 KB of text, and is charged 540 KB once parsed. 250 of them overflowed the cache and were parsed again for each block: a count of 800,000 rows took 9.9 s.
  A search now keeps only a long list's values.
- **That the checker would reach this code unaided.** At its lowest rate only 25 blocks were searched, and a planted bug, which took a vector to cover later deletes, passed. At 12,000 events a second it is caught.
