# Relieving a full host

**Problem.** At 40M events/s, [ten full hosts held two thirds of the waiting queries](runs/where-the-time-goes.md), while the cluster had 138 idle cores. Most had a fifth to a half of their time stolen. That moves about: on twelve hosts, one went from 22% stolen to none within a minute, and another from 20% to 43%. A shard's move takes a minute to decide and 75 s to make, so it comes too late. A node calls itself [slow](../docs/operations.md) only when it loses half of its time in long stalls.

## Options

| | |
| --- | --- |
| Send queries to the standby as soon as they queue | Not built. A standby knows the queries but has no views, so it scans each window, from blocks on other hosts. That costs far more than the answer did, and is the loop that [hedging once had](query-caches-and-hedging.md#hedging-made-things-worse-at-first). When a zone was cut off, such takeovers kept the other hosts full [for 45 s after it had come back](runs/faults-on-real-machines.md). |
| Move shards sooner | The same cold views, for a cause that may be gone in a minute. |
| **Give up the work that has no state** | Chosen. Gathering small batches is over half of an ingest node's work, and any node does it as well. A full host had 0.7 to 1.0 of its 3.3 real cores in ingest. |
| Pass large batches on too | Not built. It would free the rest of ingest, but is a new way for a batch to get 503. |

The node only says no, as a cordoned gatherer already does, so no batch takes a new path. It can't spread: a node is relieved only while most of five peers have a quarter of their time idle, a relieved node shows no room, and each asks at most every 5 s.
