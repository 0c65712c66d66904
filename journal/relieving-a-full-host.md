# Relieving a full host

**Problem.** At 40M events/s, [ten full hosts held two thirds of the waiting queries](runs/where-the-time-goes.md), while the cluster had 138 idle cores. Most had a fifth to a half of their time stolen. That moves about: on twelve hosts, one went from 22% stolen to none within a minute, and another from 20% to 43%. A shard's move takes a minute to decide and 75 s to make, so it comes too late. A node calls itself [slow](../docs/operations/cluster.md) only when it loses half of its time in long stalls.

## Options

| | |
| --- | --- |
| Send queries to the standby as soon as they queue | Not built. A standby knows the queries but has no views, so it scans each window, from blocks on other hosts. That costs far more than the answer did, and is the loop that [hedging once had](query-caches-and-hedging.md#hedging-made-things-worse-at-first). When a zone was cut off, such takeovers kept the other hosts full [for 45 s after it had come back](runs/faults-on-real-machines.md). |
| Move shards sooner | The same cold views, for a cause that may be gone in a minute. |
| **Give up the work that has no state** | Chosen. Gathering small batches is over half of an ingest node's work, and any node does it as well. A full host had 0.7 to 1.0 of its 3.3 real cores in ingest. |
| Pass large batches on too | Not built. It would free the rest of ingest, but is a new way for a batch to get 503. |

The node only says no, as a cordoned gatherer already does, so no batch takes a new path. Its gain was not measured by itself. On twelve hosts it began on just the three that had a third or more stolen.

## Hosts that are robbed, but not full

At half the load the tail stayed, on hosts that were a fifth idle. A hypervisor makes a core wait each time that it wakes, and a query wakes a dozen threads in turn. These are queries by the share of its wanted time that their host lost, in periods of 10 s of [run Q and the spoilt one before it](runs/faults-on-real-machines.md):

| Stolen | Under 40% | 40 to 50% | 50 to 60% | Over 60% |
| --- | --: | --: | --: | --: |
| Queries | 47,143 | 4,882 | 3,759 | 5,503 |
| Over 100 ms | 0.7% | 4% | 9% | 33% |

A node measured stalls of 25 ms or more, and saw none. So stolen time now counts too, from 45%. Such a query node first has its standbys warm, which took 0.2 to 13 s. In run W, 8 of the 12 hosts did that at some time in three minutes, and alerts' p99 was 28 to 91 ms in 17 periods of 19, against 124 to 830 in Q.

## What went wrong at full size

At first a node went by a vote among five peers, which it took again each second. On 64 hosts that were 80% busy, one of those votes soon found room by chance. A sixth of the hosts gave up their work, the rest filled, and [the cluster collapsed](runs/where-the-time-goes.md). A robbed host still does half a host's work, and its views must be built again.

Now the mean load of twelve peers decides, and one that has given up work counts as full. That mean must be under 72% for gathering and under 60% for a robbed host, which takes its work back above 75%. So in a busy fleet neither helps, and a robbed host keeps its slow queries.

`status` also never succeeded on those 64 hosts, since four of them were robbed even when idle. It now only warns of that.

Log nodes on the full hosts waited three times as long for a core as they ran, and 19 goroutines queued at each one's lock. In a fleet of over 16 hosts the other roles now lower their priority by six more steps. Having log nodes raise theirs instead needs `RLIMIT_NICE`, which those machines did not allow, so that was not tried.
