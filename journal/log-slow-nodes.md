# Slow log nodes, and slow work on a log node

**Problem.** Every request waits for its log's sequencer, so whatever delays one log node sets the tail for a share of all shards. There were three such things. A node gave its logs away only when a write
had hung for 2 s, so a merely slow one kept them for good. And it read chunks from disk, and encoded and wrote whole snapshots, under its one lock.

All figures are from `bench/logbench` with three nodes and 512 logs, old (5ea6fe4) and new (70dde9e) in turn. Unless it says otherwise the machine was shared, with a load average of 70 to 360 on 32 cores.

## A rewrite with large states

`-parts latency -rate 100000 -duration 18s -state-mb 32`: four logs have 32 MB of state each, and each node rewrites its files once in the run. The state is synthetic, and as large as some 700,000 keys.

| | Old | New |
| --- | --- | --- |
| p99 | 1,110; 1,329; 1,181 ms | 20; 32; 27 ms |
| Slowest | 1,810; 2,013; 1,726 ms | 84; 92; 90 ms |
| Elections | 253; 214; 266 | 0; 0; 0 |
| A bare fsync, median | 0.28; 0.32; 0.19 ms | 0.20; 0.20; 0.13 ms |
| p99 in bare fsyncs (target 20) | 3,965; 4,101; 6,215 | **101; 159; 208: missed** |

One more run of the new build had a p99 of 31 ms and a slowest of 204. The old stall was long enough for peers to take the node for dead.
On a quiet machine, at 50,000 a second and with no rewrite, both builds were within the target: 4.6 to 5.1 ms before (12 to 17 fsyncs), and 4.5 to 4.7 after (13 to 16). I have no quiet run with a rewrite,
so I can't say how much of the miss is the shared machine, and how much is three nodes writing 128 MB more each to one disk.

**Options**, by argument.

1. *Give the node's logs away before a rewrite.* No new format, but thousands of elections for each rewrite, and nodes would have to take turns.
2. *Stop only the one log while it is encoded.* Simple, but the large logs are the busy ones, and the write of 32 MB in one batch would remain.
3. *Freeze, encode beside the node, and write in parts.* Chosen. A shard's long lists never change an item, so freezing copies slice headers. It needed one new kind of record.

Installing a peer's snapshot still holds the lock, on the node that is catching up. So do the hash at a mark and a backup's snapshot.

## Cold reads

Chunks are now read in the background. This is tested with a disk that hangs, and not measured on a real cold one. Two first designs failed in the simulator:

- I ended a page at the first chunk that was not in memory. But a read with room left must reach the commit point, and the oracle said so at once. A page now waits half built.
- Reading one chunk at a time took a round trip to the disk for each. With tiny chunks and a slow disk, 6 of 32,000 runs did not read their log back within a minute. With read-ahead all 32,000 pass.

## A slow node

`-parts starve` lets one node run for 50 ms of every 250, under 1,000 appends a second. The p99 of each second, in ms:

| | 1 | 2 | 3 | 4 | 6 | 8 | 10 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Old (quiet machine) | 198 | 201 | 202 | 202 | 202 | 201 | 200 | 203 |
| Sequencers leave (quiet machine) | 198 | 203 | 195 | 162 | 130 | 170 | 121 | 51 |
| Clients leave too | 201 | 209 | 14 | 14 | 15 | 13 | 13 | 14 |

Each row is the first of three runs. The others were alike, but for one of the old build on the shared machine, which fell after a second. A rewrite's stall had caused elections just before it.

**My wrong guess** was that moving the sequencers would do. They did move, but each client still sent its next call for each log to the slow node, to be redirected, and with uneven traffic first calls keep coming for ten seconds.
So a redirect now says that the node is slow, and the client forgets all of that node's logs at once.

**What counts as slow.** A fixed limit would have every node of an overloaded cluster pass its logs round, just when it can least afford elections. So a node compares itself with its median peer, as well as with 30 ms.
Commit latency would cover every cause, but a node that has given its logs away has none, and could never tell that it is well again. Late timers, fsyncs and round trips go on at a follower.
A slow disk and a slow network are shown only in the simulator, where the logs leave within 4 s. There, nodes that call themselves slow at random lose nothing in 8,000 runs.
