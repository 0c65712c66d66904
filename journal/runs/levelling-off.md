# Levelling off at the target's rate

**The question.** With [a budget for hedges](../hedge-budget.md), does a cluster at 78,000 events/s a core or more level off, where [it collapsed](where-the-time-goes.md#how-g-collapsed)? If not, which loop is next?
One machine can't say, since the collapse fed on the cost of packets. Eighteen hosts of 8 cores are the fewest that are even over three zones and take the path of a fleet of over 16 hosts.

**The answer.** On 18 hosts the collapse is gone, but queries still don't level off. At 1.44 times the target's rate for each core, the build without the budget answered nothing after 100 s. With it, nearly all events were saved, and the share of answered requests fell slowly, to between two fifths and two thirds.
The next loop is in the query nodes, and is [below](#what-is-left).

Eighteen hosts can't say whether 64 hold, since the collapse there came at a lower rate for each core. So [the run at full size](where-the-time-goes.md) was repeated, with `plan`'s defaults. It lasted 220 s where it had lasted 90, and collapsed after a kill.

## The runs

10 January 2027. All ran on the same 18 virtual machines of 8 cores, in three zones, with 12 generators of 4 cores. Each is one run. On average 11 to 19% of the hosts' time was stolen, and on the worst host 30 to 50%.
L to O have six log nodes, so that each has at least the load that it had in the collapse. P has `plan`'s nine.

```sh
standard --cluster cluster.json --rate 12M --history 12M --seed 9101 --warmup 120s --duration 90s --check-for 2s --generators 12 --slice $I --start-at $UNIX_TIME
# M, N and O: with --event-scale 1.35 --duration 70s
# P: --rate 6M --history 6M --seed 9102 --warmup 270s --duration 150s --check-for 5s --disturb mark@70s --disturb mark@110s
```

| | Build | Events/s a core | Result |
| --- | --- | --: | --- |
| L | 5a4393db, with no budget | 83,000 | No collapse in 210 s. At least 98% were answered in every 10 s. Alerts' p99 was 2.2 s. |
| N | The same | 112,000 | **Collapsed.** |
| M | 5a6e42ef, with the budget | 112,000 | 99% answered at 60 s, 86% at 120 s, and 64% at 180 s. |
| O | faf309f3, before its rebase | 112,000 | 100%, 93% and 41%. It was at rest a minute after the load had ended. |
| P | The same | 42,000 | All answered for 420 s, with alerts' windows full. Alerts' p99 was **270 ms,** panels' **485** and acknowledgements' **750.** |

The oracle checked O and P whole, and nine of L's twelve generators: 1.1 million positions, 2,694 answers' rows, and every tenant's total. Nothing was wrong, lost or doubled. M and N were ended before their checks.
In L and M one generator lagged by up to 6 and 11 s, so its waits were not all the cluster's.

These are sums over the cluster, in seconds 140 to 160 of the load.

| | N | M | O |
| --- | --: | --: | --: |
| Queries answered a second, of about 2,100 | 1 | 1,260 | 1,140 |
| Events saved a second, of 16.2M, retries included | 15.3M | 15.8M | 15.8M |
| Query nodes' hedged reads a second | 23,000 | 1,700 | 1,400 |
| For each read that they finished | 2.5 | 0.11 | 0.10 |
| Hedges that the budget denied | | 4,000 | 4,800 |
| TCP segments sent again a second | 6,600 | 3,100 | 4,200 |
| Replicas of logs without a leader | 375 | 0 | 257 |
| Blocks that waited for compaction | 43,500, and rising | 400 | 500 |
| Blob nodes that ingest nodes left as slow, a second | 48 | 61 | 47 |

O adds [the limit on slow puts](../hedge-budget.md) and others' changes to M. It did better in its first two minutes and worse in its last, so **those changes show no gain.**

In P a query node was killed at 340 s and a log node at 380 s, and `host` started each again. No request failed. Panels were within their limit after 10 and 12 s. Alerts were not within theirs before or after. Its hosts were 38% busy and 19% stolen, and its slowest two had over 40% stolen. Its memory rose by 22% in 150 s.

## What is left

- **Nothing bounds a query node's work as a whole.** Each tenant has its own limit, alerts are never refused, and a tenant with under four queries on a node is not either. With 900 tenants, 20,000 queries were under way at once in M. Its query nodes then fetched three times the bytes that they had at 40 s, and scanned fewer rows for the queries that they answered. A limit for the node would have to be fair between tenants, which is a design of its own.
- **A read that runs out of time sends its shard to a second node,** which has neither its views nor its blocks. That happened up to 360 times a second in O, and the shards that query nodes followed rose from 2,100 to 3,400. It has no budget, since it is also how a node that can't reach the blobs is got around.
- **Log nodes on robbed hosts keep passing their logs on.** Up to three of the six called themselves slow, and there were about 100 to 200 elections a second. That did not grow with the load.

## The control log

I had expected it to queue behind the data, and changed nothing there. It already has connections of its own, and its frames pass the log node's turnstile. What it shares with the data is its hosts' network.
In L it could not be read for a few seconds, when one replica's host had over half of its time stolen and dropped out of its peers' reach.

## What I got wrong

- L was to be the collapse, but 83,000 events/s a core did not bring it on in 18 hosts. It took 112,000.
- I tried to reuse a cluster file for N, which `init` rightly refused. Each run needs a new plan.
- My first test of slow puts passed without the change. When every put is late all nodes are avoided, and the client falls back on its first choice. The harm comes when only some are.
