# What real machines showed

**Problem.** 40M events/s on 512 cores leaves 12.8 µs for each event, the network's cost included. The figures are in [docs/scaling.md](../docs/scaling.md).

**First try,** 1M events/s on 16 cores. System time was as large as user time. About 256 bytes an event crossed between machines, three quarters of them as
copies of blocks, and the tunnel took about a core for each 50 MB/s that a machine sent. A log node spent a quarter of a core on a few hundred appends a
second, three quarters of it in system calls and wake-ups.

Three changes followed, together: a writer keeps one copy on its own host and readers prefer a local one; small batches meet at one ingest node; the
log gathers writes for 5 ms. At that rate and size, events per CPU-second went from 608,000 to 843,000 on blob nodes and from 1.4M to 3.1M on log nodes
(one run each, on other machines). The write path has not been the limit since.

**Wrong guess.** I budgeted under 1 µs an event for queries: 120 repeating queries, each scanning an event once at a few nanoseconds. They cost 3 to 4 µs in
short runs, 6.5 to 10 µs once five-minute windows are full, and 20 µs over 2 billion rows. Profiles of six query nodes, after 15 minutes over 2 billion rows (585e253), put 41% of their CPU in decoding
columns, and one node had evicted 1.2 million cache entries. So an event is not read once. It is read again after each compaction, on the standby,
and after each delete of a busy user, and by then its columns have left the cache.

**The tail is the largest tenants.** At 1M events/s on 64 cores, with 8 cores busy, their panels still missed. Those are exact top-N and distinct counts by
user, and exact percentiles, over tens of millions of rows on several nodes. More machines do not help them. Cheaper merging between nodes came after these runs
([distinct counts](distinct-counts.md)).

**Hashing is lopsided.** At 20M events/s a few machines were full while the median had a third to spare. The ten largest tenants had 1.25% of their queries refused, against 0.08% overall; I did not trace those to the full machines. See [placement](placement.md) for what followed.

**A suspect cleared.** The final code's first run at 500,000 events/s on 16 cores was worse than an earlier commit's, and I suspected 5d869d4, which makes a query
wait while others are worked ahead with it. I ran three clusters with it and three without, at the same time, on separate machines, with one seed and a five-minute warm-up.
With it, alert p99 was 395, 140 and 212 ms and panel p99 680, 340 and 650 ms. Without, 465, 136 and 1,020 ms, and 1,480, 460 and 2,600 ms. It stays. The spread between
like runs is threefold or more, so single rows of the table say little about a commit.

**Why 40M was not tried.** It needs 78,000 events/s a core. 64 cores missed six limits at 62,000 and collapsed at 78,000.

**What I would try next,** none of it built: make a compacted block's results from those of its inputs; scan only the rows that a delete newly hides, for the
aggregates that can subtract; place shards by load, in the control log; and partition large top-N merges by key.
