# Where the time goes at full size

**The question.** At 3,000 tenants and 40M events/s on 512 cores in three zones, what does an event cost beside the least that the machines could need, and what breaks first?
One machine can't say: its packets cost next to nothing, and it has neither 64 hosts' connections nor their slowest one. The question names the size, so no smaller cluster answers it.

**The answer.** 512 cores don't hold the limits at 40M events/s, and no run held all of them at 20M.

- **The last build, e0b611f7, saved 39M for 220 s** (R), with `plan`'s 33 log nodes and [a budget for hedges](../hedge-budget.md). At least 95% of requests were answered, but alerts waited for seconds. **It [collapsed](#how-r-collapsed) once a query node was killed.** An event took 9.9 µs of the machines.
- **81aeed14 collapsed at 40M after 90 s** (G), with the 22 log nodes that `plan` then gave. With 33 it saved 39.6M for the 90 s that it ran (K), but had begun to refuse queries. An event took **9.1 µs of the machines, 4.1 times the limit of 2.2.**
- **At 20M it answered everything** for 270 s (H), with hosts 40% busy. Alerts' p99 was 142 ms, and three more limits on waits were missed.
- **Events have not become cheaper.** On the same machines, 76604a7c took 9.8 µs at 19M and 81aeed14 took 10.0 at 20M. The newer build's alerts were about twice as fast at p99.
- **One tenant of 4.7M events/s does not hold either.** See [below](#one-large-tenant).

Nothing was wrong, lost or doubled in R, G and H, nor in B to E. Every position and every tenant's total was checked, and in those three 3,326, 6,146 and 2,791 answers were recomputed. The other runs were ended before their checks.

## The table

10 January 2027, on 64 virtual machines of 8 cores. Each column is **one run, with thin windows,** on a tunnelled network. **D and E had machines of their own, and so had R,** so compare J with H, and K with G. R covers later seconds than K and G, when its windows were twice as full.
A cell with two figures gives the typical request and the slowest 1%. A range gives the typical generator's p99 in successive periods of 10 s. Bold figures miss a limit of the standard load.

| | The limit | D | J | H | E | K | G | R |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Build | | 817c3778 | 76604a7c | 81aeed14 | 817c3778 | 81aeed14 | 81aeed14 | e0b611f7 |
| Log nodes | | 33 | 33 | 22 | 33 | 33 | 22 | 33 |
| Events a second sent, and tenants | | 20M, 1,500 | 19M, 1,425 | 20M, 1,500 | 40M, 3,000 | 40M, 3,000 | 40M, 3,000 | 40M, 3,000 |
| Seconds of the load that were measured | | 120 to 180 | 40 to 140 | 120 to 270 | 45 to 90 | 45 to 90 | 45 to 90 | 120 to 220 |
| How full alerts' and panels' windows were, % | | 50, 7 | about 30, 4 | 64, 9 | 23, 3 | about 23, 3 | about 23, 3 | about 55, 8 |
| Events saved a second | 120M | 20.0M | 19.0M | 20.0M | 40.1M | **39.7M** | **38.5M** | **39.2M** |
| *CPU for an event, µs* | | | | | | | | |
| All work of the machines | 2.2 | 8.5 | 9.8 | 10.3 | 8.1 | 9.1 | 9.9 | 9.9 |
| Query nodes | 0.10 | 1.61 | 2.32 | 2.73 | 2.52 | 2.85 | 3.23 | 3.45 |
| Ingest nodes | 0.62 | 1.60 | 1.92 | 1.98 | 1.66 | 1.95 | 2.06 | 1.85 |
| Blob nodes | | 0.96 | 0.90 | 1.09 | 0.85 | 0.93 | 1.13 | 1.04 |
| Compactors | 0.30 | 0.45 | 0.84 | 0.86 | 0.49 | 0.88 | 0.92 | 0.81 |
| Log nodes | | 0.65 | 0.70 | 0.49 | 0.41 | 0.37 | 0.27 | 0.33 |
| Retention workers | | 0.12 | 0.12 | 0.13 | 0.09 | 0.10 | 0.10 | 0.08 |
| The tunnel, and the kernel's threads | 1.2 | 3.69 | 3.64 | 3.57 | 2.52 | 2.40 | 2.56 | 2.63 |
| Stolen, on top of all work | | 2.63 | 3.64 | 3.83 | 1.21 | 1.51 | 1.65 | 1.30 |
| *Bytes for an event* | | | | | | | | |
| Received by hosts | 165 | 201 | 199 | 220 | 213 | 219 | 285 | about 320 |
| Written to disk | 164 | 193 | 190 | 208 | 217 | 222 | 216 | 239 |
| Read from disk | 0 | 31 | 36 | 52 | 78 | 91 | 125 | 155 |
| Blocks for each batch | | 0.30 | 0.25 | 0.25 | 0.31 | 0.19 | 0.14 | 0.15 |
| *Phases, seconds: half of the machines, and 90%* | | | | | | | | |
| Hosts' first start, until ready | | 24, 28 | | 6.4, 8.3 | 32, 44 | | 11, 13 | 18, 58 |
| Generators create tenants | | 17, 18 | | 2.8, 2.9 | 6.1, 6.5 | | 8.3, 8.6 | 7.2, 7.5 |
| Generators fill in 40M rows | 0.3 | 1.3, 1.5 | | 3.3, 3.6 | 2.0, 2.2 | | 1.2, 1.3 | 1.3, 1.5 |
| Warm-up, until a generator's limits first held | | 107, 167 | | 153, never | never | never | never | never |
| *Requests, ms* | | | | | | | | |
| Acknowledgement | 6 | 196, 400 | 475 to **750** | 265, **520** | 300, **3,400** | **2,600 to 3,400** | **4,450 to 7,200** | **3,100 to 5,250** |
| Alert | 6 | 15, **120** | **255 to 680** | 22, **142** | 67, **12,800** | **1,200 to 6,400** | **4,400 to refused** | **3,200 to 9,000** |
| Panel up to an hour | 6 | 22, 146 | | 34, 218 | 91, **refused** | | | **refused** |
| Longer panel | 6 | 21, 142 | | 33, 224 | 90, **refused** | | | **refused** |
| First-time query | | 28, 305 | | 47, 530 | 92, **refused** | | | |
| The ten largest tenants' p99: alerts; panels | | **152**; 222 | | **238; 400** | **14,000; refused** | | | |
| Answered, % | | 100 | 100 | 100 | **99.26** | 100 to **98.7** | **99.3 to 95.4** | **95.1 to 97.7** |
| *Where the mean batch was, ms* | | | | | | | | |
| Lingering, or waiting for the batch that saves its block | | 158 | | 209 | 232 | | 1,140 | 970 |
| Putting the block | 2 | 8 | | 11 | 14 | | 25 | 26 |
| Calling the log | 4 | 8 | | 13 | 25 | | 83 | 56 |
| *Where the mean query was on its shards' nodes, ms* | | | | | | | | |
| Waiting for the log's position, and a snapshot there | 4 | 17 | 22 | 16 | 76 | 103 | 470 | 406 |
| Waiting for a processor | | | | 0.3 | 248 | | 670 | 523 |
| Waiting for a view | | | | 2 | 82 | | 390 | 427 |
| In a scan, waiting for its next block | | 2 | | 5 | 12 | | 135 | 131 |
| *Hosts' cores, % of the time: the median in D and E, and otherwise the mean* | | | | | | | | |
| Working | | 33 | 36 | 40 | 64 | 70 | 74 | 76 |
| Stolen | | 6 | 14 | 15 | 5 | 12 | 12 | 10 |
| Idle | | 59 | 50 | 45 | 26 | 18 | 13 | 14 |

R's bytes received are the 268 that its hosts sent and the 53 that arrive. One of its generators fell far behind, so the load was a little under 40M. Stages come from goroutine profiles by Little's law. A blank cell was too small, or was not worked out. Processes' times add up to as much as 9% more than the machines', which the kernel counts by ticks.
Over J's seconds, H's alerts were at 107 to 222 ms, it waited 18 ms for the log, and its query nodes took 2.69 µs. H also missed the ten largest tenants' alert p99.9, with 1.86 s, and its memory grew by 40%.

### The top of the profiles

These are shares of each role's CPU in H, with callees, over 20 s on all hosts.

| Role | |
| --- | --- |
| Query | Views' steps 30%, grouping 22%, summary tables 10%, copying rows 9%, allocation 9%. They overlap. Serving the queries themselves 8%. |
| Ingest | Parsing 30%, decompressing 18%. A quarter lies outside `Ingest`, in HTTP, sockets and the runtime. |
| Blob | System calls 57%. Puts 29%, reading files 14%. |
| Compactor | `Merge.Write` 43%, summaries 26%. |
| Log | System calls 36%, sending 15%, applying records 14%. 41% is under the node's one lock. |

In R the shares were much the same. Views' steps took 33% of query nodes, grouping 25%, copying rows 14%, serving the queries 14% and allocation 10%. Blob nodes spent 26% on reading and 18% on puts.

## How R collapsed

These are sums over the cluster. One query node was killed at 220 s, and `host` started it again.

| Seconds of the load | 0 to 30 | 60 to 90 | 120 to 150 | 180 to 210 | 210 to 240 | 240 to 270 |
| --- | --: | --: | --: | --: | --: | --: |
| Events saved a second | 37.6M | 39.3M | 39.4M | 38.9M | 34.6M | 31.2M |
| Queries answered a second | 6,030 | 6,190 | 6,160 | 5,760 | 4,640 | 1,270 |
| Idle cores | 136 | 108 | 73 | 59 | 44 | 54 |
| Bytes that query nodes fetched, GB/s | 1.6 | 2.6 | 4.6 | 6.7 | 6.9 | 5.6 |
| Bytes that hosts sent, GB/s | 4.6 | 6.7 | 9.2 | 11.7 | 12.6 | 11.2 |
| Hedged reads of blobs a second | 550 | 1,400 | 3,200 | 5,300 | 7,000 | 8,200 |
| Hedges that the budget denied | 180 | 780 | 4,600 | 12,000 | 55,000 | 100,000 |
| Shards that a query's node gave up, a second | 4 | 36 | 173 | 257 | 2,480 | 8,640 |
| Shards that query nodes follow | 5,700 | 6,600 | 7,900 | 8,800 | 10,100 | 16,400 |
| Replicas of logs without a leader | 100 | 70 | 210 | 1,080 | 1,400 | 6,580 |

The budget held hedges to a tenth of G's. But the cluster was not level before the kill, and **one run can't say whether it would have collapsed without it.** Query nodes fetched ever more as their windows filled, until the average host sent about 190 MB/s. The typical one of the earlier machines could send 213.
Log nodes' packets share that network, so they lost sight of each other: 4 times a second at 150 s, 15 times at 200 s and 81 times at 250 s. Reads then ran out of time, and each sent its shard to a second node, which fetched it anew.
In the last 10 s of the load a third of the requests were answered. Within 80 s of its end, every tenant's total had been read.

So **the next limit is most likely the network, and what fills it is query nodes' reads.** At 180 s they fetched 170 bytes for each event, which is five times its block. [Eighteen hosts](levelling-off.md#what-is-left) showed the same.

## How G collapsed

The hosts filled as the windows did, and then several things fed on the delay. These are sums over the cluster.

| Seconds of the load | 0 to 20 | 20 to 40 | 40 to 60 | 60 to 80 | 80 to 100 | 100 to 120 | 140 to 160 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Idle cores | 122 | 98 | 67 | 59 | 47 | 51 | 72 |
| Query nodes' cores | 74 | 100 | 111 | 134 | 136 | 155 | 132 |
| Query nodes' hedged reads of blobs a second | 790 | 1,700 | 3,100 | 7,300 | 26,000 | 52,000 | 91,000 |
| Their bytes between zones, GB/s | 0.16 | 0.45 | 0.78 | 1.4 | 3.0 | 3.5 | 3.6 |
| Replicas of logs without a leader | 270 | 43 | 740 | 1,250 | 2,850 | 10,100 | 11,000 |
| Shards that query nodes follow | 6,000 | 6,500 | 6,800 | 7,300 | 8,900 | 12,500 | 33,500 |

At about 80 s the control log could no longer be read. Its three replicas share log nodes with the data's logs. Ten seconds later 74,000 requests waited for their tokens to be trusted.
From 120 s to the end, 8% of batches and a fifth of the queries were answered. A minute after the load had ended, every tenant's total could be read again. I did not find which of these loops matters most.

**A rehearsal had collapsed at the same second** (d2fedcaf, with 18 log nodes, on other machines). 19 goroutines queued for each log node's lock, and log nodes' threads waited three times as long as they ran.
`plan` then went to one log node for three hosts, and the other roles gave way further to log and blob nodes. G shows that this was not enough. K, with 33, had 2,000 hedges a second where G had 26,000. **E and K both ended at 90 s, so neither shows that 33 hold.**

## One large tenant

Does one tenant of 4.7M events/s keep its alerts within 100 ms, and open a new dashboard in time? That needs about a hundred cores, which one machine lacks. 97b7fbaf ran `--whale` from a cold start on twelve hosts of 8 cores, with one generator of 8.

| Sent | Seconds | Saved | Answered, in periods of 10 s | Alerts' p99 | Panels' p99 |
| --: | --: | --: | --- | --- | --- |
| 4.7M | 220 | **3.7 to 4.3M** | **0 to 92%** | **530 ms to refused** | **Refused** |
| 1.5M | 150 | 1.5M | 100% | 73 to **162 ms** after 75 s | **310 to 900 ms** after 75 s |

At 4.7M the ingest nodes refused no batch in the periods that I examined, and the generator gave up on the rest. Queries were refused as over their limit. Eight hosts did the queries' work, and two of them were full while the cluster was 40% idle.
At 1.5M four hosts did it. I ended both runs before the oracle had finished, so **their answers were not checked,** and the new dashboards have no figures of their own.

## How the limit was counted

The machines of A to E ran `breakdown speeds` at once, and then the write path's benchmarks on every core.

| A host | Worst | Median | Best |
| --- | --: | --: | --: |
| A core, GHz | 2.2 | 3.3 | 3.6 |
| Decompressing an event, ns | 313 | 225 | 182 |
| Parsing and encoding it, ns | 698 | 390 | 232 |
| Merging it once, ns | 569 | 302 | 173 |
| Copying memory, GB/s | 31 | 54 | 72 |
| Writing to disk, MB/s | 166 | 310 | 406 |
| A small write and its fsync, ms | 0.83 | 0.15 | 0.10 |
| Sending, MB/s | 67 | 213 | 413 |
| CPU for a byte at both ends, ns | 13.8 | 7.5 | 5.1 |
| A small round trip, ms | 15.6 | 1.9 | 1.2 |
| CPU for it at both ends, µs | 2,298 | 204 | 91 |

An event arrives as 53 bytes. With three copies, its fresh and merged blocks take at least 112 bytes between hosts and 164 on disks.

| At the medians | For an event | At 40M, of all that there is | Full at |
| --- | --- | --: | --: |
| Cores | 0.92 µs to decompress, parse, encode and merge. 1.03 for its bytes, without the sender's end. 0.17 for the host's end of its batch's and queries' round trips. 0.1 to add it to views. That is **2.2 µs, or 7,300 cycles.** | 17% | 230M |
| Network | 112 bytes sent | 33% | **120M** |
| Disks | 164 bytes written | 33% | **120M** |
| Memory | About 1,100 bytes: its text written and read once, and each copy twice | 1% | |

The first 0.92 µs is our own loops run alone, so better loops could lower it. The 0.1 is assumed. Over half of the limit is this network's cost: without that it is 1.0 µs, and our processes took six times as much in E.
A request's 6 ms is three round trips: the client's, and then either a put and an append, or a question to the sequencer and its confirmation by a quorum.

## What stands in the way

The gains are worked out from the table, and not measured.

| | Kind | Change | Gain |
| --- | --- | --- | --- |
| 1 | Collapse | **Bound a query node's work as a whole, and give a budget to the second try of a shard that timed out.** Hedged reads [have had one](../hedge-budget.md) since R. | In R, up to 5 GB/s of fetches, and the 8,000 second tries a second of its collapse. |
| 2 | Collapse | **Keep log nodes' packets from queueing behind blobs,** by a class of traffic or by hosts of their own. The control log already has its own connections, and passes the data at a log node. | A full network no longer starts elections. |
| 3 | Busy | **Give query nodes less to do.** At this size they have not become cheaper. | From R's 3.45 µs to the bar of 0.75 frees 108 cores. |
| 4 | Busy | **Send fewer messages.** At 20M, blob nodes answer 32,000 calls a second for 7,500 blocks. Twice the events take the tunnel only from 71 to 95 cores. | Up to 1.2 µs in the tunnel, and 0.7 in blob, log and retention nodes. |
| 5 | Busy | **Trim ingest's work around its loops.** [The options](../write-path-floor.md) are all small. | 0.8 µs, to the bar of 1.15. |
| 6 | Waiting | **Find the rest of the wait for the log.** [Witnesses](../reads-with-witnesses.md) took a round trip away, yet it fell only from 22 ms to 18, with a third fewer log nodes. One witnessed read in eight is hedged, and reads are still answered under the node's lock. | Up to 12 ms of a typical alert's 22. |
| 7 | Tail | **Spread a large tenant over more query nodes.** | It used four to eight hosts of twelve. |

Twice the limit is 4.4 µs, and K took 9.1. Changes 3, 4 and 5 together would give about 4.3, so all three are needed.
No number of cores is known to hold every limit at 40M. H nearly did at 39,000 events/s a core, which would be about 1,000 such cores. [A later run](levelling-off.md) at 42,000 answered everything through two kills, but missed four limits on waits, with 19% of its time stolen.

## The earlier runs

A to C ran 8f6d98be, and D and E 817c3778. B sent 20M events/s, and took 9.4 µs for each. C sent 40M, collapsed, and saved 17M.

**Run A: nine log nodes, which is `plan`'s default, did not take 20M from a cold start** (8f6d98be). Hosts were a third idle, yet a batch took 4 s and 15% of queries got 503. This was waiting for others.
Each log node served 3,000 appends and 2,100 reads a second through one lock (`logserver.Server.with`), with some 55 goroutines queued on it. Late answers kept batches from sharing blocks, at 0.8 blocks a batch, which more than doubled the appends.
The control log's answers stood in the same queue, so 68,000 requests waited for their tokens to be trusted. After two minutes batching came back by itself, with some requests still refused. I stopped the run at 150 s, so it has no checks.

**B: every log node stalled every three seconds.** Each asked all of its 32 peers for their room on the same beat, and each answer walked all 16,384 shards twice under the lock. By the profiles, that came to about 200 ms.
Of the alerts due in those seconds 15.7% took over 100 ms, against 3.5% in the others. d12175d1 mends it, and in D the three seconds had 1.5, 1.4 and 1.6%. Over the same seconds of the load, alerts' p99 went from 270 ms in B to 120 in D.
The waits of over 20 s were more work: they were one large tenant's. The busiest query node used 2.2 cores against a median of 0.56, on a host that had 23% stolen.

**C: it broke in the first seconds, as A did, and then filled the hosts.** Batches never shared blocks. 37M events/s were saved at first, while 120,000 calls waited for the log. There were three times as many blocks for each batch, and four times the bytes between hosts for each saved event.
No host was last: all were full. Half a minute after the load had ended, query nodes still used 198 cores.

**D: the alerts that are left wait for the log.** That is 17 ms of a mean query of about 20, where the network needs 4. Eight hosts had over a quarter of their time stolen.
A host's share of slow queries goes with its stolen time (correlation 0.46), and not with its speed (−0.02) or its events (−0.13). I did not separate slow log nodes from slow query nodes.

**E: the last were slower machines that were not relieved.** Ten hosts had 12% or less idle, against a median of 26, and they held two thirds of the waiting queries. Eight of them had 19 to 49% stolen.
The other two alone held 45%. They had only 5 and 6% stolen, but each had a log node and a little more than the median of events, and their cores took 14 and 38% longer than the median to decompress an event.
A host's share of slow queries goes with its lack of idle time (0.88), its stolen time (0.75) and slow cores (0.49). Moving a shard takes 75 s, which is most of this run, and only 128 of 7,900 queries a second were hedged.
All but one of the 33,545 failed batches were refused as a surge, though no tenant's rate ever changed. Those tenants were new, and rules were late.

## What flatters and what harms

- **Windows were thin,** since a disk had 24 GB free, and the time on the machines was limited. E and K are little more than cold starts.
- **The largest tenant sent 204,000 events/s.** The standard load repeats one group of 75 tenants for each 1M. There were no faults but R's kill, no real rules and no TLS.
- **The later machines were probably slower.** I did not measure their speeds, but ingest nodes took a fifth longer on them with either build. Their compactors also made summaries, which D's and E's did not.
- **Stolen time** was 9 to 15% on average, and differed between runs. In H, 12 to 20 query nodes [left their work to others](../relieving-a-full-host.md) for it. Generators lost as much, and their lag's p99 was 32 ms in H.
- **The builds differ by many commits,** so the table does not say what each gained. No older build ran at 40M on the later machines.
- **J's cluster also held 1,575 idle tenants,** and E's held 3,000, from false starts. `status` did not succeed before J.
- **The disks looked over four fifths full** to the nodes, which may be why blob nodes rewrote 11 to 40 bytes an event.

## To repeat it

The hosts were virtual machines of 8 cores and 32 GiB in three zones, with no delay added between zones. There were 40 generators of 4 cores, which were 25 to 48% busy.
[The benchmarks' page](../../bench/README.md#where-the-time-goes) has the commands of `bench/breakdown`, which ran on all 104.

```sh
shardlog plan --cluster cluster.json --hosts $HOSTS --zones $ZONES --insecure-network   # B to E, J and K: with --log 33
shardlog init --cluster cluster.json --host $HOST    # on all hosts, before any starts
shardlog host --cluster cluster.json --host $HOST
standard --cluster cluster.json --rate 40M --history 40M --seed 9031 --warmup 120s --duration 90s --check-for 2s \
  --generators 40 --slice $I --start-at $UNIX_TIME --json slice-$I.json
# R: with --duration 150s --disturb mark@100s
standard --cluster cluster.json --whale --rate 4700k --history 10M --seed 9020 --warmup 90s --duration 130s
writepath.test -test.run none -test.cpu 1 -test.bench 'Compact/middling/keys|ParseAndEncode/standard/1000$'   # one on each core
```

The seeds of A to E were 8001, 8002, 8003, 8002 and 8004. G, J, K and R had 9031, and H 9032. Each run needs a new plan.

## What I got wrong

- J was to be 76604a7c at 40M. 21 generators missed their start time, as some had twice before. I read only one generator's log, and reported that the older build held 40M and that the newer one was worse. Add up all generators before you believe a run.
- I saw in the rehearsal that 13% of the reads of blobs were hedged, and left that for later.
- I took the hedges for the whole of G's collapse. They were what made it quick.
- I chose 22 log nodes without a run that showed them to be enough.
- I first reported A as a collapse that would last. Its later samples show that it was ending.
- I expected the stolen time to set B's tail, as [earlier runs](../real-machines.md) had guessed. But the quietest hosts had nearly as many slow queries as the typical one, which led to the stall.
