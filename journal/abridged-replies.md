# Top N, percentiles and distinct counts, without merging everything

**Problem.** With every block's result cached, the largest tenants' top users, exact percentiles and distinct users still took
300 ms to seconds, in merging, encoding, sending and merging again. [Tuning that path](merging-between-nodes.md) gave factors of 1.1 to 4.
More machines make it worse, since each sends nearly all the users.

## Decisions

Only the chosen options were built. The others were ruled out on paper.

**Cached top N: pages with ceilings** (8c404f3). A result is cut by dictionary number into pages of 256, each with its highest score.
Merging takes a reference, and finishing opens pages in the order of their summed ceilings until none can reach the last row.

- *Dense arrays* still read every group of every piece, and cost 4 MB or more for each.
- *Keeping only each piece's leaders* is far smaller, but a user who leads for one minute is then unknown in the others, and that means a rescan.
- *The threshold algorithm* needs a second, sorted copy of the leaders, and a separate way out when the data is flat. Pages need neither:
  flat data opens them all, which is the old merge. A delete remakes only the pages that it touches.

The same bound serves `HAVING count(*) > 1000` (e2743ad), and lets workers hand their groups over without merging them (98e1e2c).

**Between nodes: guess, check, and start again** (8c404f3). The usual protocols take two or three rounds against one snapshot. That means state
at the leaf, with a lease and a memory charge, and a story for hedges, relays and failover. But batches go to shards at random, so each node's
part looks like the whole, and a node can guess what matters by itself. It sends the groups above a quarter of its own last row, with that bound.
For a percentile it sends the values within six standard deviations of its own, plus an eighth of the shorter tail, and counts of the rest. `Finish` proves
the answer from those or names the groups in doubt. The next try is a new query, on new snapshots, that asks for those whole. A third asks for everything.

So nothing in `fanout` had to change. The price is that a wrong guess runs the query again, fresh rows included, and a first-time query too large to
keep its pieces scans again. In the standard load one node had 1 doubt in 13,576 queries, in which it abridged 275 replies. Real producers differ more than ours.

**Distinct counts: in one node's numbers** (95a1668). Nothing can be left out, but the values need not be sent. I first planned to have the
receiver translate and ask only for values that are new to it. That takes an array of 4 MB for each sender, and puts all the translating on one
processor, which fails at 50 nodes. So the home shard's node leads, each sender keeps one array into its numbers, and the leader only unites sets.
A sender spells out what it has no number for, and asks for those after replying. It never asks about its whole dictionary, which may hold deleted values.
Large sets list their sparse end as a byte for each gap.

**Smaller percentiles** (4c80c8e). With all that in, the standard load still missed six limits. Kept results sat at their cap, and every one
of the slowest queries was scanning again. Sorted values took 3 bytes a row, for the sake of a plain binary search. As gaps and counts, in frames of 64, they take 0.4 to 0.6
in blocks of a million rows, and up to 1.7 by minute and service in small ones. Finding a rank takes twice as long (0.30 to 0.62 ms for 50 groups of 6 blocks, on a shared machine), and freezing no longer.

## Figures

`go test ./internal/engine -bench Nodes -large-blocks 16 -nodes N`: 16 million rows in 64 cached pieces, one core, on a machine that ran only the four
benchmarks, two runs each. Before is 0455e6b and after 39e1150. "Wait" is the slowest sender plus the receiver. No network is included.

| | Nodes | CPU ms, all nodes | Wait, ms | MB sent | MB cached |
| --- | --: | --: | --: | --: | --: |
| Top users by count | 3 | 345-359 to 1.2 | 168-178 to 0.8 | 16 to 0.001 | 28 to 7.6 |
| | 16 | 504-537 to 2.4-2.6 | 194-218 to 0.4 | 41 to 0.007 | |
| by sum | 3 | 746-807 to 1.9-2.1 | 365-395 to 1.2-1.3 | 19 to 0.002 | 41 to 20 |
| | 16 | 867-1,046 to 3.7-3.8 | 352-401 to 0.6 | 49 to 0.011 | |
| p99 by service | 3 | 89-105 to 15 | 52-61 to 8.9-9.3 | 20 to 0.11 | 60 to 14 |
| | 16 | 206-207 to 22-23 | 45 to 5.1-5.3 | 47 to 0.42 | |
| Distinct users by region | 3 | 39-42 to 22-23 | 28-30 to 10-11 | 16 to 1.5 | 14 to 6.3 |
| | 16 | 121 to 46-47 | 61 to 8.1-8.3 | 41 to 4.1 | |
| by minute and service | 3 | 141-146 to 123-134 | 123-127 to 81-90 | 26 to 8.7 | 18 to 12 |
| | 16 | 160-206 to 150-156 | 126-147 to 52-55 | 52 to 12 | |

First-time queries on real processes (`bench/peers --systems shardlog`, 20 million events, 7 cores), in wall ms and then CPU ms. The order was after,
before, after, before. The two commits also differ in the block format and the kernels, and the second pair ran slower throughout, as Q2 shows. ClickHouse was not run.

| | Q2 | Q4 | Q5 | Q6 |
| --- | --: | --: | --: | --: |
| Before | 44, 57 (237, 308) | 208, 212 (436, 449) | 116, 102 (426, 442) | 258, 286 (898, 1,064) |
| After | 39, 53 (212, 284) | 91, 138 (257, 334) | 60, 69 (346, 389) | 125, 172 (632, 829) |

The standard load at 400,000 events/s on 7 cores, with 5 minutes of warm-up and one seed, once each. The second run also had smaller dictionaries and more memory
for query nodes, so the gain is not all from here. In it, merging cached results took 1% of the query nodes' CPU.

| | Alerts, p99 | Panels, p99 | Limits held |
| --- | --: | --: | --: |
| 95a1668 | 710 ms | 2.85 s | 7 of 13 |
| 4c80c8e | 69 ms | 325 ms | 12 of 13 |

## What went wrong

- I took merging for the whole problem. Once it was gone, the size of the pieces mattered more.
- My first generated test passed with seven of eleven planted bugs: with realistic data the guess is nearly always right, so the proof is never needed.
  Tests whose nodes disagree on purpose now catch those seven.

## Not solved

- Distinct counts by minute and service gained little CPU: each id is unpacked, translated, packed and unpacked again. All of it ends on one
  processor of one node. Giving each node some of the groups would spread that.
- The benchmark's nodes share a process. None of this was timed across real machines, or past 16 nodes.
- A top N by `max`, `avg`, a percentile or a distinct count, or in ascending order, or beside a percentile, a distinct count or an estimate, is still merged and sent whole.
  One with several keys is abridged between nodes, but has no pages.
