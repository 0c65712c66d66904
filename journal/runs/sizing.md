# Sizing

These are past runs, as they were reported then. Commits between bc6673b and 8f3940e can't be checked out. [Performance and sizing](../../docs/performance.md) has the current figures.

For events like the [standard load](../../bench/README.md)'s: 400 bytes and 20 fields each, 1,500 batches and 175 queries a second for each
million events. One tenant has been run with its two weeks, and no whole cluster. The first three sections are measurements, and [the last](#extrapolated) is not.

## Two weeks of one tenant

**With 6.5 billion rows, every limit on waits held until the query nodes were killed. Its panels over all history then took 36 to 62 s to come back,** where the limit is 10. [The journal](../two-weeks.md) has what broke first, and the mends.

The median tenant's 14 days were stored by [`bench/backfill`](../../bench/README.md#two-weeks-of-one-tenant): 30,800 blocks in one shard, and 188 GB. There was **one copy**, on ten virtual machines of 3 cores that each ran every role, with a tunnelled network.
The tenant ran its part of the standard load, beside 31 others that sent 400,000 events/s and had minutes of history. Each column is one run, in which all query nodes were killed once. Waits are the tenant's own p99.

| | 3de7cc2, 6 minutes | About 720b9b4, 9 minutes | 83ef144, the 5.5 minutes before the kill |
| --- | --- | --- | --- |
| Deletes: pending at the start, and in the measured time | 0, 4 | 17, 1 | 305, 1 |
| Alerts (100 ms) | **1.06 s** | 68 ms | 77 ms in the worst 10 s |
| Panels to 1 h (250 ms) | **380 ms** | 49 ms | 47 ms at worst |
| Panels over all history (2 s) | **refused, 34 of 36** | **23 s,** from the kill; otherwise 0.43 s at worst | 90 ms at worst |
| Back after the kill (10 s) | **104 s,** and it had missed before | **36 s** | **62 s** (the nodes restarted as e9da9de) |
| The other tenants, with the kill | **Back in 91 s** | **Four limits missed** | **Back in 20 s;** the ten largest's long panels **4.2 s**; all else held |
| The oracle | Nothing wrong | Nothing wrong | Nothing wrong for the others. **This tenant's check was not finished.** |

The oracle recomputed the count and sum of all 6.5 billion rows after four runs, and 16 to 40 sampled answers in each. These things flatter the table:

- The tenant's dashboard has two panels over all history. One has a narrow filter, and the other turned out to match no rows.
- Its hour was 21% full in the second run, and in the third about as thin.
- No refresh fell just after a delete, so a panel's wait for that delete's rows was not measured.

| Also measured there | |
| --- | --- |
| A stored event, one copy, with its filters | 28.9 bytes |
| A first-time query over all 6.5 billion rows | 4.6 to 9.3 s, and 15 and 49 s with 300 deletes pending and other work under way |
| A first build of the two long views | About 35 s. Saving their slices then took 5 minutes, in the background. |
| A lone delete | **It waits 7.0 to 7.8 s.** With 300 others pending it took 58 and 124 CPU-seconds, or 9 and 19 ns a row. |
| Five deletes a second for a minute, before 83ef144 | **Long panels were refused throughout,** and short ones took up to 7 s |
| Other tenants' alerts while a scan of all of it ran | **100 to 170 ms** in most 10 s, against 20 to 40 at rest. A host of 3 cores has little to spare. |

[A billion rows, cold, on 64 cores](../long-scans.md#on-64-cores) took 0.43 to 0.55 s with few groups, and 4.1 to 4.9 s for the top 10 of a million users.

## Measured on one machine

Apart from a blob node's start, **the tables in this section and the next are of builds before bc6673b,** so before views and before events were merged only once. [Benchmarks](benchmarks.md) and [scaling](scaling.md) have the latest runs.

| | | Where |
| --- | --- | --- |
| Cores busy at 1M events/s, all roles | 5.1 to 5.8 | Three 30 s runs, so alerts were not at their full size |
| A stored event, one copy | 27 bytes once merged, before id filters; 33 to 51 when fresh | [block-format](../block-format.md) |
| An idempotency key, on each log replica | 106 bytes | `bench/history` |
| A live block | 88 bytes in each replica and reader, 61 in a checkpoint | `bench/history` |
| A copy in a blob node's index | 75 bytes | `bench/history` |
| Starting a blob node, from a cold disk | 7 s with 2 million kept blocks, in one run | [blob-layout](../blob-layout.md#starting-with-millions-of-large-objects) |
| An idle query node | 0.2% of a core, 39 MB | [scale](scale.md) |

One shard with two weeks of metadata, and no events behind it (`bench/history`; CPU time, with the log and the blobs in memory, on a shared machine):

| Live blocks | 16,000 | 125,000 | 500,000 |
| --- | --: | --: | --: |
| Which partition of 50 trillion events that is | the mean | the fastest, 100,000 events/s | the same, in blocks of about 262,144 rows |
| Checkpoint | 0.95 MB | 7.6 MB | 30 MB |
| Memory of each replica and reader | 1.4 MB | 11 MB | 44 MB |
| Takeover: load, replay 6,000 records, answer (two runs) | 32, 42 ms | 106, 150 ms | 497, 804 ms |
| Planning a 5-minute alert, before blocks were [indexed by time](../../docs/internals/queries.md#long-scans) | 0.4 ms | 1.7 ms | 16 ms |
| Planning compaction, about once a second | 0.15 ms | 1.9 ms | 11 ms |
| A compaction record holds up its log node for | 0.2 ms | 5 ms | 11 ms |
| A checkpoint does, every 40 s to 5 min | 1.9 ms | 17 ms | 55 ms |

## Measured on real machines

At 37b6d10, with full five-minute windows, on a tunnelled network:

| For each event | Minutes of history, 16 to 256 cores | 2 to 3.7 billion rows, on 3-core machines |
| --- | --- | --- |
| CPU of our processes | 7.4 to 9.6 µs | 15 µs |
| Of which query nodes | 2.5 to 3.3 µs | 5.6 µs, and rising |
| CPU of the machines, with the network and stolen time | 11 to 17 µs | 27 µs |
| Sent between servers | 200 to 250 bytes | 420 bytes |
| In blobs, three copies and garbage | about 90 bytes | 86 bytes |

[The latest runs](scaling.md), with views and minutes of history, cost 6.4 to 8.5 µs an event in our processes, on 18 to 1,020 cores. Those over billions of rows of history have not been repeated.

With little history, allow **one core and 4 GiB for each 40,000 events/s**, or 25 cores for each 1M, and keep the machines about half busy. Every limit on waits has held up to 3.3M events/s, though not in every run.
At 10M the largest tenants' alerts and panels missed theirs, and **at 40M on 1,020 cores so did alerts and panels over all tenants.** Over billions of rows, **60 cores for 1M events/s missed three limits**, on machines of which some were starved by their hypervisor, and no size is known to hold.
Go by these, and not the cores in the next table, which come from short runs on one machine.

## Extrapolated

From the one-machine figures, with three copies, 30 bytes an event, and keys kept for an hour. The ranges go from blocks of a million rows to blocks of 65,536,
which only partitions of about 1,700 events/s get. From about 6,500 events/s a block has 262,144 rows or more, unless its batches are tiny. That gives a quarter of the upper figure.

| | For each 1M events/s | 40M events/s, 14 days |
| --- | --- | --- |
| Cores, at half load, before the network's cost | 12 | 480 |
| Blob disk, before room to spare | 7.8 TB a day | 4.4 PB |
| Blob writes and their network, for two passes over each event, or three in a slow partition | 200 to 300 MB/s | 8 to 12 GB/s |
| Log nodes' memory for keys | 2.2 GB | 90 GB |
| Live blocks | 86,000 to 1.3 million a day | 48 to 740 million |
| Their state, for each of 3 log replicas, 3 compactors, 3 retention workers and 1 or 2 query nodes | 8 to 116 MB a day | 4 to 65 GB |
| Blob indexes, on all nodes together | 19 to 300 MB a day | 11 to 170 GB |

Double the memory for the garbage collector. Then choose machines:

- **Few large hosts beat many small ones,** each with a blob, an ingest, a query and a compactor node. Load is evened out by whole shards, so keep `--partition-rate`
  well under one host's share ([placement](../../docs/internals/placement.md)).
- **Log nodes:** as few as hold the keys. Each sends heartbeats to all the others. For 40M events/s, 21 with 16 GB. With over a thousand other nodes, give them cores of their own.
- **Blob nodes:** 90 with 64 TB each would be three quarters full, with 1.6 to 25 million copies apiece.
- **Shards** can't be changed later, and idle ones cost little. Take several for each dataset that you expect.

### What weeks of history will strain

- **Deletes.** Erasure rewrites all history once in each `erase_within`: about three times in 14 days at the default, at [0.9 µs a row](../compaction-against-deletes.md#what-erasure-costs) (extrapolated).
  Each delete that comes alone is also searched for in all history, at the 9 to 19 ns a row measured above. The figures above leave both out, and **the search can cost more than everything else together**:

  | With 14 days kept, one search every | 10 minutes (the standard load) | hour | day |
  | --- | --: | --: | --: |
  | µs for each event, beside the 5 to 6 that it costs anyway | 18 to 38 | 3 to 6 | 0.1 to 0.3 |

  Deletes that are sent together share one search, so **send them in a daily batch,** as one `IN` list if you can. [Regrouping blocks by user](../two-weeks.md#what-is-still-not-flat) would lower this, and is not built.
- **A query over all history** reads it all the first time: 250 billion rows for the largest tenant. Up to 64 nodes share each shard's blocks. From the figures above, that is about 2 minutes on 64 idle cores with few groups,
  unless its shards have other nodes to ask. While other tenants ask, scans get a third of the processors. A first build of its long views would take several times as long.
- **A top N of more groups than a query's memory holds** takes a scan for each 2 million groups or so, on nodes with a budget of 2.4 GB. [Measured](../large-results.md): 28 to 36 s for 200 million groups on 24 cores.
- **The scrub** reads a whole disk in 12 days, which for 64 TB is about 60 MB/s (paced on a simulated clock, not run).
- **A blob node starts in about 3 s for each million kept blocks,** so within 10 s up to about three million. One of 64 TB with the smallest kept blocks would take over a minute.
- **The search for orphans** is one worker's, at up to 100,000 names a second: 8 minutes to 2 hours a pass at best (worked out). The search for recent ones is made by up to three workers. Each lists about a page for each shard every minute, or the whole store if that is less. Each also lists a store of up to 500,000 blobs whole every 2 minutes, and that much of a larger one every 6 hours.
