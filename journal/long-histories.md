# Weeks of metadata

50 trillion events are 48 to 185 million blocks. Autoscaling keeps a partition under 100,000 events a second, so in two weeks one shard gets at most 125,000 full
blocks, or 500,000 of the smallest that are kept. `bench/history` fills a shard and a blob index to such sizes. [docs/sizing.md](runs/sizing.md) has
the table. Figures are CPU time on a shared machine.

I expected checkpoints and takeover to be the trouble. They were not: 30 MB and under a second at worst. These were.

**The blob index was quadratic.** It was one sorted slice of 2 KB leaves, so each split moved half of all the leaves' headers. A node with 4 million copies
took 87 s to start. With a second level (177dead) it takes 23 s. That is still slow, and I did not find out where the rest goes. Sorting before loading is the
next thing to try. The tests' 50,000 copies could not show it.

**A mark stopped its log node.** To digest a shard's state, each replica built the whole image in a growing buffer, under the node's one lock. Hashing it in
pieces (b7bbff9) took 5.5, 43 and 191 ms down to 1.9, 17 and 55, at 16,000, 125,000 and 500,000 blocks. A digest kept up to date record by record would
cost nothing at the mark, but could not also check the checkpoint's bytes.

**A delete reads all history.** This one is by argument. Every block had to be checked within 10 minutes of any delete, in jobs that could take all of a compactor's
workers from fresh blocks. Now at most four run at once, and a partition waits 10 minutes for each 100 million rows, up to a day (6c92a01). That is not enough for a tenant
who deletes all day: 64 pending deletes still start a pass, because queries must apply each of them to each block that they read.

**Left alone.** Planning a query, planning compaction and applying a compaction each walk all of a shard's blocks: 0.2 to 0.4 ms at the mean, 11 to 16 ms at worst. An index by
time would remove that, at the price of snapshots that are no longer a slice. And on a starved machine one takeover at 500,000 blocks was refused with
`shards_unavailable`, presumably because loading a checkpoint does not count as progress, as replaying does.
