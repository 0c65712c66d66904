# What real machines showed

**Problem.** 40M events/s on 512 cores leaves 12.8 µs for each event, the network's cost included. The figures are in [docs/scaling.md](runs/scaling.md).

## The first runs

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

What followed from these: [shelves](shelves.md), [taking rows out](taking-rows-out.md), [abridged replies](abridged-replies.md) and [placement](placement.md).

## After that work (37b6d10)

Query nodes cost 2.5 to 3.3 µs an event with full windows, and the rate that holds every limit went from none to about 45,000 events/s a core, on 16 and 64 cores.

**Where an event's 13.3 µs went,** at 9.6M events/s on 256 cores:

| Query | Ingest | Blob | Compactor | Log, retention | The tunnel | Stolen | In no process |
| --: | --: | --: | --: | --: | --: | --: | --: |
| 2.8 | 2.6 | 1.6 | 0.9 | 0.4 | 1.4 | 1.6 | 2.0 |

The kernel took 5.7 µs of it, as much as all user code (5.9). No role is the limit by itself now. Query nodes' profile is flat: no function has 5%, scans have 50%, of which numbering values is 20 points, and decoding is down to 4%.
Ingest spends 38% parsing and 13% decompressing. Blob nodes spend 57% in system calls.

**Why 40M was again not tried.** At its rate for each core, 16 cores were 90% busy and refused a quarter of the queries. All four runs whose median machine was 60% busy or more missed the limit on alerts. So the cost must fall to
about 7 µs, and it would be over 8 even if queries were free and nothing were stolen, at 256 cores' figures.

**Wrong guess: that a lower rate would hold on 256 cores.** From 9.6M to 6M on the same machines, the ten largest tenants' alerts went from 200 to 214 ms and their panels from 340 to 260 (before that run's faults).
Two causes are mixed, and I did not separate them. Their queries touch many machines, and the worst of 32 lost 37% of its time. And exact `count(DISTINCT user_id)` over tens of millions of rows is slow: it was all of the
three slowest panels in each 16- and 64-core run of this commit but the overloaded one, and at 9.6M the three slowest alerts too. At 6M the worst moment before the faults was instead one mid-sized tenant's, for 2 to 3 s, and I don't know why.

**A starved machine sets the tail.** In the long run, alert p99 was 41 to 79 ms in the six minutes when no machine lost over 26% of its time, and 136 to 445 ms in the 24 when one lost more (correlation by the minute, 0.74).
Those were also the first six minutes, so it is not proof. Balancing did its part: the worst machine's query node did 0.11 of a core against a mean of 0.28. But it still had a log node, and a twentieth of the clients' requests.
I left it in, since taking it out would have measured another cluster.

**History still costs.** Compactors' CPU doubled in those 30 minutes, and they sent 182 bytes an event against 85 in short runs. I suspect erasure after the 214 deletes, and did not check. First-time queries slow down as
rows pile up: the slowest scanned 806M rows in 22 s, since a shard is read by one node, here of 3 cores. A panel that turns to `approx_*` at 100M rows is a new query, and took 16 s once.

**The generator can be what is measured.** One 8-core generator at 3M events/s was 72% busy, lagged by 89 ms at p99, and alerts missed. With 4 cores for each 1M it lagged by 4 to 6 ms.

**What I would try next,** none of it built: have a starved machine fail its readiness check, so that clients leave it; split a large distinct count by value between nodes; send fewer bytes and make fewer system calls for each event.

## 40M events/s (c98cad7)

It was run on 1,020 cores, and [the figures](runs/scaling.md#40-million-events-a-second) are in the docs. All events were saved and nothing was wrong, but alerts and panels missed their limits. What it and the smaller runs before it showed:

**At 78,000 events/s a core the cluster does not degrade; it collapses.** 5M events/s on 64 cores (ee97d77) ran the machines at 97%, a third of it in the tunnel, and about 3% of queries were answered. Two loops kept it there.

- A reader that waited for the blob node on its own host soon asked a second one, over the network. On a busy machine the local node is slow for lack of a processor, and a remote read costs the same machine more
  of it. There were 650,000 such reads, and query nodes fetched 142 bytes an event. A local read now has at least 300 ms (09522e0). A local node that is really stuck costs that much more.
- A view's step gave up on a slow blob, and then each query scanned for itself ([views](views.md#wrong-guesses)).

That rate was not run again after the mends, so they are not shown to cure it. The machines would still be nearly full, which is why 40M was not tried on 512 cores.

**A node thought itself short of cores too early.** A query node whose threads wait for cores refuses the large scans that a view will soon cover. The threshold, a ratio of 1.5, had been set on one machine.
With five roles and a tunnel on each host, a healthy node at half load shows 1 to 2. The threshold is now 3 (cce0c49). No run compares the two values alone.

**The largest tenants changed their queries in the run.** The load turns exact distinct counts and percentiles to `approx_*` once a query covers 100M rows. The largest tenants passed that late in the run, so each of their
panels became a new query over 100M rows, all at once. Each needed a view built. Those panels took 20 to 30 s, the same tenants' alerts waited behind them, and then the tenants reached their limit on queries at once.
The burst began at the same time, so **the run can't say what the burst alone costs**. A real tenant does the same by opening a large new dashboard, so this is a defect and not an artefact. [Views](views.md) has one cause, and its mend (15c94f4).

**Before that, alerts were at twice their limit.** The median machine was 47 to 60% busy. At any time 8 to 14 of the 170 lost over 15% of their time to the hypervisor, and the worst 40%. That is 5 to 8% of the machines,
and a p99 allows for 1% of the requests. Shards move off such a machine, but its log node and its share of clients stay. I think that this sets the tail, but did not separate it from the other causes.

**Hosts with a log node were the busiest,** by about eight points. A log node sent some 9,700 TCP segments a second, and the tunnel took over a core on such a host. At this size log nodes should have machines of their own.

**Wrong guess: that there would be a second run.** Starting 190 machines took 7.5 minutes and cost nearly as much as the ten minutes of load. So the run was not repeated after its findings, and it does not say how many cores would hold every limit.

**Not built:** clients and sequencers that leave a slow machine within seconds. The stalls of the earlier runs are still not explained. Each process now keeps a [flight recording](../docs/operations/cluster.md#when-a-node-stalls), so the next one leaves evidence.
