# Results past one node's memory

**Problem.** `SELECT ip, site, count(*), max(ms) … GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 50` over a few hundred million rows was refused on twelve query nodes. A top N needed all of its
groups in one node's memory, about 150 bytes each. So did an exact distinct count or percentile of that many values.

## Options

| | For | Against |
| --- | --- | --- |
| Spill to disk, by hash | One scan | Gigabytes of deleted values on a disk that may be absent or full. State on each node, which is lost with it. Distinct counts and percentiles can't be encoded for only some groups. |
| Shuffle between nodes | One scan | Twelve nodes of 4 GiB can't hold 30 GB either, so it needs spilling too. Any node's death loses everything. |
| A sketch first, to find the candidates | Two scans | Only for counts, and only if some groups stand out. |
| **Passes over ranges of hashes** | No state between requests, no disk, any aggregate, any `ORDER BY`. A pass can go to any node. | Each is a scan, so the cost grows with rows times groups. |

I built passes, in two forms, and did not build the others. Spilling would use less CPU, and should be looked at again if queries with many hundreds of passes turn out to be common.

**One position.** Asking the shards' nodes again for each pass would mean starting over whenever one of them failed. Instead they list their blocks once, and hold the snapshots only to keep the blobs.

**How wide.** I first meant to estimate the number of groups. Memory also depends on the aggregates, the keys' lengths and the number of workers, so the first pass takes a 64th of the hashes and reports how full it got.
The first version let a failed range narrow all later ones. A test with one huge group at the start of the hashes showed it refusing a query that would have fitted. Now only the failed range is halved.

**One huge group** fits no range of keys. Distinct values are then split by their own hash, and the counts add up. A percentile is found by selection: a histogram with each bucket's least and greatest value,
and then the same within one bucket. The buckets are even in the floats' bit patterns, so no distribution makes that slow.

**What must still be refused, quickly.** A key of a megabyte for each row used to fail at once, and with passes it ran until its timeout. A query that returns every group is no longer split, and one
whose passes can't finish in time is refused as soon as a few rounds show it.

## Figures

`bench/longscan`: 200 million events in eight partitions, nearly each with its own address, on the six machines of [long scans](long-scans.md). Each query node had a budget of 2.4 GB, and peaked at 2.1 to 2.2 GB resident.
Cold, with every answer checked. Seconds:

| | bc6673b | Each pass on one node | Each pass spread over all | And hashes kept, three runs | Passes |
| --- | --- | --- | --- | --- | --- |
| Top 50 of 200 million groups | refused | 71 | 40 | 28, 36, 34 | 115 |
| `count(DISTINCT ip)` | refused | 24 | 14 | 11, 10, 12 | 51 |
| The median of 200 million values | refused | 12 | 4.2 | 4.5, 4.0, 4.0 | 4 |

The two middle columns are one run each. I expected passes on one node to win, since they send and merge nothing. But each node then reads all of the data in every pass, where a sixth of it would have
stayed in its cache. Both forms are in 2b01d91, and 140061c removes the loser.

Hashing the keys again was then about 15 ns a row in every pass, and over a third of the profile at 20 passes. Since ca71345 the first pass leaves 15 bits of each row's hash with its cached block.

Beside the top 50, another tenant's small query had a p99 of 28 ms, as at rest, and the top 50 took 39 s (one run).

**On one small node** (75cb8ad: a budget of 256 MiB, four busy cores, 30 million events, one run) all were exact too, with at most 241 MB resident: the top 50 of 30 million groups in 275 s and 370 passes,
the distinct count in 92 s, and the median in 3 s. With nobody to share them, passes cost rows times groups, and spilling would be far quicker there.

**What it costs the neighbours.** The standard load's monster, which groups by a unique id, used to fail in under a second, 45 to 50 times in its 30 s. Now it runs for much longer before it is refused, in the lowest class.
At 80,000 events/s on four cores, three runs of each build on like machines, the other tenants' alerts had a p99 of 17 to 21 ms meanwhile, against 16 to 48 ms on bc6673b. Outside those 30 s the new build's p99
was 42 to 51 ms and the old one's 9 to 13. I did not find out why: these runs were short, and the new build had other changes, views among them.
