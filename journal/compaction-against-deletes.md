# Compaction against deletes

**Problem.** A delete or a retention delete lands between a compactor's read and its commit. With 2,048
partitions compacting every two seconds, that happened 7,000 to 20,000 times a minute.

**Both designs were built** in 99a594d, and the loser was removed in 026d170.

- *Commit past it* (as Iceberg does). The outputs carry the position that was read, so the delete hides
  the same rows in them. The state must remember which inputs left because they were wholly hidden.
- *Void and redo* (as Delta does). Simpler to believe, but the work is lost.

`TestCompactionRacingRetention` at full size, in turn on one 8-core virtual machine that it
saturated: 2,048 partitions, two compactors, retention of 20 s applied every second, a delete by
predicate every 2 s, one minute each. All answers were exact in all six runs.

| Run | Design | Committed | Void | Rows written | Rows wasted | Most live blocks |
| --- | --- | --: | --: | --: | --: | --: |
| 1 | commit past | 125,997 | 3,277 | 35.1M | 0.3M | 23,964 |
| 1 | void and redo | 95,509 | 17,026 | 30.1M | 4.3M | 23,633 |
| 2 | commit past | 109,968 | 6,633 | 35.0M | 0.9M | 24,294 |
| 2 | void and redo | 134,075 | 16,781 | 36.9M | 3.9M | 23,632 |
| 3 | commit past | 52,470 | 10,842 | 20.9M | 4.7M | 26,404 |
| 3 | void and redo | 30,098 | 14,048 | 14.1M | 9.6M | 30,258 |

The machine was slower in the third pair, and I don't know why. Committing past the delete wasted less in each pair: 1%, 3% and 18% of
the rows merged, against 12%, 10% and 41%. It stays.

**Wrong guess.** I expected void-and-redo to starve, and it did not: in run 2 it even committed more.
These jobs take milliseconds and deletes come once a second. The gap widened in the slow pair, as it should
when jobs take longer, but I did not run jobs longer than the gap between deletes. The winner's own void
jobs, I believe, are stand-by compactors stepping in for one that had fallen behind, and inputs that had all expired.

**Restamping.** A delete by predicate can be forgotten only when no block has a lower stamp. Rewriting
a dataset's whole history to delete one user is too dear, so the compactor reads just the columns that the
condition names, and raises the stamp of each block that has no match.

**Late events** go in lanes of their own at the first merge. The cut follows where the rows are dense, not
the clock, so filling in history is not mistaken for lateness. In a three-hour model of the policy
(`TestSustainedIngestStaysLevel`), a row was rewritten 2.6, 2.0, 2.0 and 1.0 times at 50, 3,000, 15,000 and
100,000 events a second, with at most 91 small blocks live.

**Checked** by running the real state machine through all 22,680 orders of two compactors, a restamp, a
delete, a late batch and retention. The search finds both planted mistakes, which stamp at commit time.

## What erasure costs

The standard load at 200,000 events/s on 7 cores, over 60M rows of history, with a delete every 15 s for each tenant and the wait cut to 80 s, so that one whole pass fell in the 70 s measured. One run of each, same seed.
Nearly every block holds the user: 24 and 40 were restamped, while about 70M rows were rewritten. Against runs without a pass, **a row costs about 0.9 µs**, half in the compactor and half in the blob nodes, and 83 bytes of disk writes.

That is cheap for one pass and ruinous for thirty, which is what 14 days of history get at a delete every 10 minutes. Pacing cannot mend that. It would take a longer bound, or erasing in place.

What pacing could mend, by reading the code: all of a partition's blocks fell due at one instant; a job held a block's memory and its snapshot for 64 blocks on end; and being overdue, it stopped yielding to queries. Now (905dd0b, 91e62ed) each
block has its own time in the last quarter of the wait, so the bound holds and passes come up to a seventh more often. A job takes memory by the block, ends after 5 s, and always yields.

| | Before | Paced |
| --- | --- | --- |
| Alert p99, ms | 36.5 | 30.5 |
| Panel p99, ms (558 panels) | 248 | 450 |
| Compactor's peak memory | 1.12 GB | 0.81 GB |
| Live blocks, middle third | 1,350 | 1,360 |

**I could not show that queries gain.** Half the cores were idle, so fresh merges starved in neither run, and a quarter of 80 s is still a burst.
