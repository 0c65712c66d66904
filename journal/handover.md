# Handing work over

Replaces the fixed 90 s of [taking-over.md](taking-over.md).

**Problem.** In a stress test of ab18a17, restarting each host as documented cost 39 s outside the limits, and adding or draining one about 25 s, where a crash cost 4. A query node was ready from its start, so `status` let
three hosts restart in 13 s, each cold. A host that ran a fifth of the time kept its queries throughout. The least that a move can cost is one build of its views while nobody waits, and a restart is two moves.

## Options

These were argued, and only the chosen ones built.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Who knows of a cordon? | The control log; or the node, which tells each caller | The node. A record needs an expiry, reaches followers up to a second late, and can't be written while the control log is down or by a node that has only just started. The price is one declined try for each coordinator. |
| What travels? | Panes; every query, run twice, as when the balancer moves a shard; or the list of repeating queries | The list. Panes would tie two builds to one format. Running queries twice takes a minute, since each rule must come round. |
| Where do a cordoned node's shards go? | To the standby; or where they would be without it | The first for a node that comes back, the second for one that joins or drains. With zones those differ, and either alone would move some shards twice, once cold. |
| What is slow? | Lost hedges; the log node's verdict; or each process's own stalls | Stalls, compared with peers. Hedges stop on a busy coordinator, and most hosts of a large fleet have no log node. A slow disk, which the log counts, is no reason to drop views. |
| Does a slow node hand over warm? | Yes; no | No. With that one condition changed, its handover took 12 s, and alerts must be back in 5. That cluster was overloaded beforehand, so this is weak evidence. Going at once has its price too: one dashboard waited 13 s for a cold stand-in. |
| Builds whose partial results differ | Each build serves all shards among itself; or they exchange finished rows | Finished rows. Otherwise the first upgraded node would scan every tenant cold. Only a dataset that spans nodes is served twice. |

## Measured

Three hosts and the generator shared three cores, on a machine whose other cores were busy. The cluster used 0.7 to 1.2 of the three on average, and the generator about 0.2, so it was somewhat **under half busy**. Panels' windows were about a tenth full.

    go run ./bench/standard --hosts 3 --host-flag=--memory=1GiB --rate 120k --dense 2m --history 1M --real-rules 3 --warmup 65s --duration 310s \
        --disturb restart@5s+50s --disturb add@55s+35s --disturb drain@90s+45s --disturb kill:query-3@140s --disturb slow@175s+20s --disturb outage@215s+30s

The order was old, old, new, new, new, old. New is 1f7d4758 with "Keep the first node of a cold start from building every view", so it also has that round's other changes. One disturbance's aftermath counts against the next.

| Three runs each | ab18a17 | New, misses in bold |
| --- | --- | --- |
| Restart: failed requests | 44, 23, 41 | 0, 0, 0 |
| Its alert p99 | 13, 2.9, 5.6 s | 73, 46, 40 ms |
| Its panel p99 | 7.2, 18, 12 s | 204 ms, 79 ms, **3.9 s** |
| Add: alert p99 (none failed) | 0.85, 0.33, 2.7 s | 36, 44, 46 ms |
| Its panel p99 | 7.5, 0.26, 2.2 s | 158, **360**, 214 ms |
| Drain: failed requests | 20, 13, not done in 45 s | 0, 0, 0 |
| Its panel p99 | 14, 7.1 s | 132, 78, 122 ms |
| Kill: alerts back | 0, 3, 2 s | 0, **27**, 0 s |
| Slow host: alerts back; all | only when it ended, after 20 s | 2, 4, 2 s; 4, 4, 3 s |
| Outage: alerts back; all | 51, 22, 23 s; 51, 27, 31 s | 26 s, then twice **not in 65 s** |

No answer was wrong. Outside the outage, two rules went `unknown` in one old run, and one change took 18 s in a new one. The panels' 3.9 s and the outage's misses were not traced.

The killed node often had few queries, and in the run of 27 s none: another node's largest tenant was past the limit. So all three were killed in turn, 30 s apart, in one more run of each build.
Alerts were back in 3, **18** and 0 s, the 18 for the node with the most queries. On ab18a17 they were back in 3 s, and twice not at all.

This change nearly alone, before views were rewritten, one run each: a restart at 100k/s had no failure and an alert p99 of 39 ms, and at 140k/s adding had 41 ms and draining 36. After a slow host alerts were back in 5 and 8 s, and after an outage in 37.

## What failed, and wrong guesses

- I left log nodes to their own measure of slowness. It took 9.5 s to notice a host that ran 20 ms in 100, where stalls took 1.5. They now use both.
- On a cold start, the first query node to serve was sent every shard's backlog for a second. It now waits for the others, and a node that resumes has its stand-ins drop their views. This was not measured by itself.
- A standby was told of a query once in four minutes, even if it had been drained since. The new one is now told within half a minute.
- Adding a fourth query node dropped every view in the cluster, because the groups' size changed. Now only the groups that change are dropped.
- With the cluster on two cores, while views were being rewritten, two outages were never recovered from: the queries' own scans held the working memory that the builds needed.

## Not done

- A cold start is still decided by how soon the largest tenant's views are built. Saving alerts' panes would shorten that.
- Warming is paced only by taking a few datasets at a time. It ran at the priority of other builds, and once pushed panels past their limit.
- A handover took up to 21 s at this size, and may take 40. A larger node should be drained first, which may take 5 minutes.
- The balancer still moves a shard by running its queries twice for 75 s.
- The peak of `steady` needs eight cores, and was not run. Nor was anything run on separate machines.
