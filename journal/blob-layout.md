# Blobs: the layout on disk, and what a put costs

All figures are from `bench/blobbench` unless said otherwise: three nodes and the client on four cores and one ext4 disk of a virtual machine. The machine was
shared and very busy throughout (load average 30 to 1,000 on 32 cores), so runs of one build differ by up to 2x. Every run is in the ranges.

**Problem.** Most objects are small and die within a minute; a few are large and live for weeks. Deleted bytes must leave the disk in bounded time. One disk may
take all three copies, so nothing should be written twice.

## Files

| Option | 30 KB puts per CPU-second of the nodes, offered 1,500/s | Node CPU per delete |
| --- | --- | --- |
| A file per object (the present code with `LargeBytes` 1) | 501, and it kept up with only 995/s | 317 µs |
| Segments that share fsyncs (the next run) | 2,378 | 34 µs |

So small objects share segments, and those of 1 MiB or more get a file, which a delete simply unlinks. A write-ahead log in front was never an option: it writes every byte twice.

**Lifetimes.** A node can't tell from a name how long an object will live, so it doesn't guess. New objects go to *young* segments, and whatever is left when one is mostly
dead moves to *elder* ones. In four minutes of the standard load at 100k events/s, one node wrote 2,719 MB to files and sockets, of which 30 MB were such moves.
Dead space levelled off at 131 MB.

**Erasing.** I first meant to rewrite every segment that held a dead record past the deadline. Arithmetic stopped that: one delete in each segment would rewrite
all the long-lived small objects every five minutes. A mostly live segment now has its dead records zeroed in place, which costs only what was deleted.

**Deletes** go to a mark file beside their segment, not into the segments as tombstones. Marks then vanish with the segment, and nothing has to work out when a tombstone may go.
They are fsynced within a second rather than before the reply, because a lost mark only brings back an orphan.

**Restart.** A closed segment has a table of contents that is never fsynced; without it the segment is scanned. A scanned segment is fsynced before it is trusted: after
`kill -9` its tail may exist only in the page cache, and a repeated put would be acknowledged on it. With a million objects and a warm page cache, a node served after
2.6 to 3.4 s and was ready after 4.6 to 5.4 s (target: 10 s). A cold cache was not measured.

**Memory.** The index is sorted leaves of packed bytes: 65 bytes for a block's name and place. I expected that to settle the target of 150 bytes a copy, but the collector doubled it: 169 to 200
resident. Collecting at 40% gave 126 to 140 (`bc12eaa`). That in turn made a node with a small heap collect twice a second and lose its buffer pools: 42 collections in 20 s of
the standard load at 200k events/s. Now the percentage follows the heap, leaving at least 32 MiB for garbage: 4 collections in 20 s, and 127 to 135 bytes.

## Small puts: a miss

The target is 5,000 puts of 30 KB per CPU-second of the nodes, all copies counted.

| | Offered 1,500/s | p50 wait | Offered 5,000/s |
| --- | --- | --- | --- |
| A call per copy; the node spaces its fsyncs 4 ms apart (`ca7221b`) | 1,026 to 1,373 | 4 to 5 ms | 1,717 to 2,738 |
| The client gathers copies for up to 10 ms into a call per node (`47ec50b`) | 1,737 to 3,032 | 9 to 10 ms | 2,485 to 3,296 |
| The same, with the collector following the heap | 1,701 to 3,306 | 11 to 12 ms | 3,368 to 4,765 |

I had guessed that fsyncs would dominate. They were 11% of a node's time; 35% was switching threads, since every put woke three processes. Gathering at the client
halved the cost at the lower rate for 5 ms of waiting. A lone caller does not wait. With many ingest nodes and many blob nodes there is less to gather.

What is left at 1,500/s: the Go runtime's monitor thread 20%, writing to the page cache 17%, fsync 12%, our own copy into the batch 7%, checksums 7%. A vectored write
would save that copy; it is not built. A timer slack of 500 µs, meant to calm the monitor thread, won one pair of runs of three and was dropped. A get of 30 KB costs
the nodes 82 to 135 µs, with no single hot spot.

## Large puts

Puts of 32 MiB ran at 685 to 1,016 MB/s over all copies, while plain fsynced files on the same disk, in the same run, did 592 to 1,775 MB/s. The twelve ratios were 55, 56, 57, 66, 67,
71, 77, 78, 81, 98, 103 and 116%, against a target of 70%: met at the median, missed whenever the disk was fast. The puts' rate hardly followed the disk's, which suggests that the
four cores were the limit. A node spent 36% of its time writing, 18% on checksums and 12% copying from sockets.

## On a quiet machine

32 cores to itself and one ext4 disk, three short runs of each commit in turn (3 s of small puts at each rate, two rounds of large ones).

| | Target | `f079eb9` | `aa6636e` |
| --- | --- | --- | --- |
| 30 KB puts per CPU-second, offered 1,500/s | 5,000 | 3,548; 4,078; 3,197 | **3,298; 2,827; 2,839: missed** |
| The same, offered 5,000/s | 5,000 | 5,292; 5,013; 4,613 | **5,433; 4,874; 4,921: just missed at the median** |
| Large puts, MB/s over all copies | | 1,560 to 2,023 | 1,330 to 1,777 |
| The bare disk, MB/s | | 2,798 to 3,635 | 2,165 to 3,835 |
| Their ratio, % | 70 | 66, 59, 47, 53, 49, 55 | **43, 57, 55, 54, 61, 53: missed** |

So the busy machine was not the reason, and large puts met their target there only because its disk was slow. With cores to spare they doubled, but so did the disk. The later commit is
somewhat worse at the lower rate and on large puts; the ranges overlap, and I have not looked for a cause.

## Starting with millions of large objects

Each merged block is a file, and a starting node read a header from every one. The million objects timed above were small, and in the page cache.
With 2 million files and an emptied page cache, `Open` took **71 s**, and with a manifest **7.0 s** (`BenchmarkOpenManyLarge`, one run, an 8-core virtual machine; the files are tiny, since no data is read).

The manifest is a cache that can't be stale: a file never changes, its id is never used again, and the folder's listing says which exist. So it is never fsynced, and a damaged entry costs only
the reading of headers. I did not try putting objects' names in file names, which would do without it: that changes the format, and a name can be longer than a file name may be.

The scrub read 16 MiB/s, which is 44 days for 64 TB, and began again at every start. It now reads as fast as a pass in 12 days needs, and keeps its place. That is arithmetic: no such node was run.

**A later check of that arithmetic** paced a thousandth of a pass on a simulated clock, with a spinning disk's reads (15 ms, and 120 MB/s). With copies of 30 MiB a pass took **16.2 days**: the limiter saved up only 100 ms of
its allowance, so most of the time spent reading was lost. It now saves up a second, and a pass takes under 13 days with copies of 3, 30 or 96 MiB.

Starting takes about 3 s for each million files, so the 10 s hold up to about three million. **A 64 TB node has that many only if its blocks average 20 MB,** and a busy stream's are 2 to 8 MB. Nearly half of the time is listing the folder. Larger nodes would need large objects
packed into fewer files, which is not built.

## An index for each group

**Problem.** When two nodes differ in a few placement groups, each lists its copies of those. The index was one tree by name, and a group is in a name's last digits, so each listing read the whole tree.
A node that restarts in a large fleet does that once for each of its peers.

| With 4 million copies (`BenchmarkLargeIndex`, one run, a busy machine) | One tree | A tree for each group (bdae16a, kept) |
| --- | --: | --: |
| One group's copies, for repair | 273 ms | 0.08 ms |
| One shard's copies by name, in a search for orphans | 0.03 ms | 3.9 ms |
| `Open` with 2 million files, from memory | 6.2 s | 6.3 s |

A listing by name merges the trees. That is the worst case, a node that holds all 4,096 groups. In a fleet, where there are many shards to list, a node holds few groups. The scrub and the manifest go group by group, and merge nothing.

On real machines such listings were still 6% of blob nodes' CPU. So the index now knows which groups each shard has copies in, which took one shard's listing from 6.5 to 0.13 ms (one run).
A second index would have cost half as much memory again, and a filter of groups in each leaf gains only a constant factor. Those two were settled by argument.
