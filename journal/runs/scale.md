# Large fleets

These are past runs, as they were reported then. Commits between bc6673b and 8f3940e can't be checked out. [Performance and sizing](../../docs/performance.md) has the current figures.

What happens with hundreds of processes, tried on **8 cores of one machine that other work kept busy too**, unless it says otherwise. So CPU time and memory mean
something here, and waits mean little. [bench/README.md](../../bench/README.md#large-fleets-and-long-histories) has the commands,
[the journal](../large-fleets.md) the causes and the failed runs, [placement](../../docs/internals/placement.md) how evenly the load is shared, and [sizing](sizing.md) what weeks of history cost.

All but one of these runs are from before bc6673b, so without views, alert rules or cluster-wide rates.

## 3,000 tenants on 16,384 shards

The light load is about 400 one-event batches and 360 queries a second, for 30 s. Most of the queries ask for a dataset's size.

| | 512 processes | 1,517 processes |
| --- | --- | --- |
| Log, blob, ingest, query, compactor, retention | 16, 64, 64, 320, 32, 16 | 5, 6, 2, 1,500, 2, 2 |
| Serving after | 6.6 s | 17 s |
| All tenants set up in | 39 s | 56 s |
| Answered | 100% | 100% |
| Wrong | 0 of 3,000 totals, 1,700 answers' rows and 5,195 answers' positions | 0 of 3,000, 1,536 and 4,984 |
| Alerts, p50 and p99 | 93 ms, 1.1 s | 59 ms, 1.8 s |
| Acknowledgements, p50 and p99 | 168 ms, 1.2 s | 21 ms, 198 ms |
| An idle query node, 10 to 20 s after the load | 0.36% of a core, 47 MB | 0.22%, 39 MB |

These are the last runs. Earlier ones at both sizes ran out of CPU and answered far less, though nothing wrong was found.
Both missed the alert and panel limits, and the first that for acknowledgements, with the cores nearly full. At 64 and 128 processes those held.
An idle query node is to take under 1% of a core and 60 MB. About 23 MB of its memory is the binary, which the processes share.

### With more cores

The same load for 60 s, with 1,500 query nodes on several machines, one run each. All was answered, and nothing was wrong.

| Machines for the query nodes, and for the 4 log nodes | Their CPU | Alerts, p50 and p99 | Panels to 1 h, p99 | Acknowledgements, p99 |
| --- | --- | --- | --- | --- |
| 12 of 2 cores, 4 of 2 | 36 to 88% | 36 ms, 1.06 s | 1.14 s | 222 ms |
| 10 of 2 cores, 4 of 2, query nodes at normal priority | not kept | 58 ms, 3.05 s | 2.4 s | 2.18 s |
| 12 of 8 cores, 4 of 4 | 8 to 25% | 18 ms, 126 ms | 41 ms | 160 ms |
| 16 of 6 cores, 4 of 6, at 2ac056d, for 120 s after 120 s of warm-up | 14% (median) to 34% | 15 ms, 67 ms | 55 ms | 66 ms |

So the waits were mostly for processors. The last run held every limit on waits. The third missed the alerts' 100 ms, through one second in which the generator itself lagged by 260 ms; in every other second their p99 was under 100 ms.
These runs are too short for the limits on levels, and missed some. The first cluster, killed whole and started again with its 3,000 tenants, was ready in 19 s.

## Each node's costs, against the size of the fleet

Shards, tenants and load grow with the fleet here, so a flat line means that nothing grows faster than it does. This is on a quiet virtual machine of 8 cores. Alert p99 was 36, 46 and 178 ms at 64, 128 and
256 processes. **At 512 the machine was overwhelmed,** in both of two runs: waits were tens of seconds, and the third row's last points mean little. The fourth row is noisy for storage nodes and workers: a round of checkpoints falls into some runs' 10 s.

![The cost of one node against the size of the fleet](scale.svg)

What still grows, for each node:

| | With | How far |
| --- | --- | --- |
| A log node's heartbeats | Log nodes: ten a second to each | 3 to 4% of a core with 32 of them. Keep to a few dozen. |
| A blob node's comparisons | Blob nodes: one in 10 s with each that shares a group | 1 to 2% of a core with 64 |
| Connections | The nodes called in the last 2 minutes; for log nodes, ever | 330 to 500 on a storage node at 512 processes; up to one for each other node |
| CPU and memory for tenants | Tenants: every node holds them all | A query node's share of creating 3,000 was 0.2 to 0.35 s |
| Records of how busy hosts are | Hosts: every node reads one from each in 2 minutes, and more while loads change | Not measured. An idle cluster makes none. |
| Calls for each event | Nodes: fewer calls share a frame or an fsync | Needs a real load to measure |

No metric has a label for a tenant, a shard or a peer.

## A query over 8,192 partitions

It goes through relays to 200 query nodes. One run, 100 queries in each phase, one at a time, every answer checked:

| | Failed | p50 | p99 | Slowest |
| --- | --: | --: | --: | --: |
| Cold (8 queries) | 0 | 181 ms | | 3,688 ms |
| Healthy | 0 | 168 ms | 245 ms | 245 ms |
| One node runs for 1 ms in every 200 | 0 | 136 ms | 307 ms | 411 ms |
| One node paused | 0 | 131 ms | 229 ms | 241 ms |
| A tenth of the nodes killed | 0 | 130 ms | 547 ms | 872 ms |

Such a query costs the query and log nodes 0.9 CPU-seconds, their idle costs included. In `internal/query/fanout`'s tests, adding a tenth to
1,500 nodes moves 784 of the 8,192 shards, and losing a tenth moves 803. `internal/query`'s do both on real sockets while a query runs.
