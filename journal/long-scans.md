# Long scans

**Problem.** A query that no node had seen was read by one node for each shard. A dataset of two partitions and a billion rows kept two of six nodes busy, and the
others idle: in the runs below, bc6673b's four other query nodes used about a second of CPU between them.

## Who shares the work out

| Option | |
| --- | --- |
| Several nodes each follow the shard, and scan a share of its blocks | They would have to agree on a position, and each would replay the log. Compaction between their snapshots would count rows twice or never. |
| The coordinator fetches every shard's list of blocks, and deals them out | One more round trip for every query, since nobody knows beforehand that a scan is long. [Passes](large-results.md) do this, where it is known. |
| **The shard's node deals out its own snapshot** | Chosen. It knows what it has cached, its pin keeps the blobs, and the coordinator sees an ordinary reply. Helpers read no log and keep no state, so the only failure to handle is a list that does not come back. |

Only the third was built for ordinary scans.

**Chunks.** Each node takes half of what is left of its share, and then of the largest other. I began with that alone. But each chunk's result must be merged, one at a time, so with
200,000 groups and 64 nodes the leader would have spent longer merging than the helpers scanning. So a chunk now has at least 32 rows for each byte of the results seen so far. That is
worked out, not measured: there were only six nodes.

**Near the copies.** I had meant to hash blocks to nodes. Loading a cluster showed that a shard's blocks all have one copy on its own host, so that host's disk and network would have served
a third of the reads. The other copies lie all over. A block now goes to a node beside one, unless that would make the shares uneven. In a fleet much larger than 64 nodes few helpers have a copy.

**Stragglers.** A second try that races the first would need both results kept apart. Cancelling the first is enough here, since nothing has been merged: its blocks go back in the queue.

**Budget.** The scheduler already had a class for huge queries, which a job enters after a second. Chunks are shorter than that, and would each have begun as a short query, ahead of panels.
They are put in that class from the start. So while other tenants ask, a long scan has a third of each node's processors, and on four cores that is one.

## Figures

`bench/longscan`: a billion narrow events (15 bytes each as stored) in two partitions, three copies, on six virtual machines of four cores that each run every role, with 2.4 GB for each process. The network is
tunnelled, which takes CPU. Both builds read the same blocks, written by bc6673b. They ran in turn, each after a restart and with the page cache dropped. Every answer was checked. Seconds, for three runs:

| | bc6673b | 24 cores | 12 cores |
| --- | --- | --- | --- |
| A filtered sum by 50 services | 4.0, 4.6, 7.1 | 1.8, 2.6, 2.2 | 3.5, 3.7, 3.9 |
| Top 10 of 200,000 users | 11.5, 13.0, 16.7 | 4.2, 3.9, 5.7 | 6.4, 6.4, 6.8 |
| A filter that the headers rule out | 2.1, 3.0, 2.5 | 0.05, 0.04, 0.08 | 0.05 |

An earlier pair of runs gave 4.9 and 3.1 for the first row, and 11.3 and 4.5 for the second. The runs on 12 cores came last and not in turn. For them three query nodes were drained, while all six blob nodes still served.

Twice the cores were 1.7 and 1.55 times as fast, by the medians; the goal was 1.7.
The scan had at most three of each node's four processors, and shared them with the blob node.

Another tenant asked a small query every 10 ms meanwhile (one run). Its p99 was 26 ms at rest, and 48 and 25 ms beside the two scans, which then took 2.3 and 5.7 s. On bc6673b it was 39, 44 and 15 ms.

## On 64 cores

`bench/firsttime` over a billion standard events in one shard, with three copies (59284f0). One cluster had 16 machines of four cores, and another with the same events had 8 of them. They were asked in turn, each time after a kill of
all query nodes and with the page caches dropped; the hypervisor's own cache could not be. Nothing else ran. The oracle checked every answer in the first two rows, and two in the third. Seconds, for three runs:

| | 64 cores | 32 cores | By the medians |
| --- | --- | --- | --- |
| A filtered sum by 40 services | 0.46, 0.44, 0.43 | 0.57, 0.60, 0.63 | 1.36 |
| Count and average by hour and service | 0.51, 0.55, 0.52 | 0.79, 0.79, 0.79 | 1.52 |
| Top 10 of a million users | 4.9, 4.1, 4.1 | 4.7, 4.8, 5.2 | 1.16 |

The first two are well within 2 s. **Twice the cores are not 1.7 times as fast,** and the third misses both goals. Fitting a fixed part and one that halves gives 0.25 to 0.3 s fixed for the first two. A node that has just started must load the shard
and connect to its helpers before any of them begins, and I take that to be most of it. For the third the fixed part is 3.5 s. Each helper returns most of the million groups, twice, so more helpers give the leader more to merge. Neither was profiled.

**Merging on several processors did not help.** 7edab73 let the leader keep several sums, and 22c6c2d removes it: 4.4, 4.2 and 4.5 s on 64 cores, and 5.4 and 5.1 on 32. I did not find out why before the machines had to go.
The next thing to try is for helpers to send only the groups that could reach the top, as [shards' nodes do](abridged-replies.md).

**The index by time** is a zone map over runs of 64 block IDs. Finding five minutes among 20,000 blocks takes 0.36 µs, where a walk takes 36. A running maximum would allow a binary search, but
one event from the future would spoil it for good. Here that spoils one zone.
