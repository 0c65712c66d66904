# Regrouping closed hours for deletes

**Problem.** Each lone delete searches all history. Over 14 days an event is searched 2,016 times, which costs more than everything else that is done to it. [A trial](deletion-vectors.md) had shown that parting rows by a hash of the user would mend that.

[A later page](deletes-beside-summaries.md#regrouping-from-the-first-delete) has it begin sooner, and make up to 256 buckets.

## What was built

- **One compaction record** replaces some of an hour's blocks by 4 to 64 buckets. So deletes and retention that race with it need nothing new.
- **The bucket is in the block's header,** and the log only marks the block as regrouped. The header is checksummed with the rows that it describes, and survives backups, salvage and erasure with no change to a shard's state.
  A compactor remembers the buckets, so a search reads nothing of the blocks that it passes over. After a restart it reads each header once.
- **Strings and whole numbers are hashed,** whichever kind of column a number is in. Any other value goes in a bucket of its own, and a delete that names one searches everything. The hash is pinned by a test and by stored blocks, and fuzzed.
- **A job takes at most half of a compactor's memory,** so a busy hour is many jobs, each of a shorter time. Blocks that straddle an hour's end are left as they are. That was an eighth of the rows in the first run below, so a merge now cuts a large block there, which leaves 2 to 5%.

## When

`bench/deletes --millions 64 --span 8h --gap 11s`, one copy, one run on a busy machine, with every answer checked. Idle time is taken off the deletes.

| CPU of all roles | By time | Regrouped |
| --- | --: | --: |
| Regrouping, ns a row | | 150 |
| A lone delete and the next panel, ns a row | 6.6 | 2.3 |
| Five old minutes, ms | 9 | 43 |
| Their latest 100 events, ms | 10 | 58 |

So these narrow rows pay it back in 35 deletes, and standard ones, which take twice as long to merge, in about 100. It is done when the pending deletes show eight searches by one field, and their rate, taken over at least a day, promises 100 more.
A dataset with a short `erase_within` has few deletes pending, and so is never regrouped, though its erasure would gain most.

With 300M rows over 40 hours, eight lone deletes took 33 CPU-seconds before and 13.8 after, of which I estimate 6.5 to be idle time. That is 11 and 3 ns a row, so **the goal of 1.5 is missed.**
What is left is mostly on query and blob nodes, and was not profiled. After 300 deletes at once the next panel took 7.0 s, and 5.5 s after a restart. A billion rows were not run, and at that rate would miss 10 s.

## A billion rows

**Every fifth lone delete had all history read again,** once many were pending. A slice was judged not worth correcting by all the rows that one of its blocks had ever lost. It is now judged by eight blocks, and by the deletes since it was made.
Over 64M rows with 300 pending, the corrections after six deletes fell from 1.4 CPU-seconds to 0.1. The search for a delete's rows also passes over other buckets without their vectors, whose gain was within the noise.

`bench/deletes`, narrow events and one copy, one run each on nine busy cores. Every answer was checked.

| | 128M rows, `--span 13h --lone 31` | 1,000M, `--span 100h --lone 6 --gap 52s` |
| --- | --: | --: |
| A lone delete before regrouping, ns a row | 8.5 | 12.1 |
| After it | 0.65 | **8.0, 3.7,** 0.75, 0.4 |
| The next panel after 300 deletes at once, s | 3.4 | 7.3 |
| From a kill just after those to the panel, s | 3.7 | 3.6 |
| The same once slices are corrected, s | 0.3 | 0.7 |

**The 10 s after a kill are met. The 1.5 ns are not shown on a billion rows.** That run went on before regrouping had begun, so it was paused until that had ended, and its last four deletes were read off the processes' clocks.
Their mean is 3.2, and the kill cut the last one short. The first two were followed by seconds of work on query nodes, most likely saving the slices that regrouping had voided. The benchmark now waits for regrouping to begin.

The smaller run's figure is over 30 deletes with their corrections, but idle time is seven times as much. With the idle rate from before the regrouping, it is 1.5.

Repairing a view for the burst took 50 CPU-seconds on a billion rows, where building it anew took 20.

## What a test found

Under `--hurry` buckets are tiny, and at first none was ever merged again. The checker's bound on live blocks would have failed in a long run. Buckets under 16,384 rows are now merged with each other, and are not regrouped again.

## Erasure that retention will do

A block that expires before its rewrite is due was never rewritten. Now one is also left alone if it expires within nine tenths of `erase_within`. By arithmetic, 14 days then see two rewrites, where the blocks at the head of each pass had three.
