# Where the time goes at full size

**The question.** At 3,000 tenants and 40M events/s on 512 cores in three zones, what does an event cost beside the least that the machines could need, and what breaks first?
One machine can't say: its packets cost next to nothing, and it has neither 64 hosts' connections nor their slowest one. The question names the size, so no smaller cluster answers it.

**The answer.** 512 cores don't hold the limits at 40M events/s, and no run held all of them at 20M.

- **8f6d98be collapsed at 40M,** and saved 17M. The log nodes' one lock filled first, and batches then stopped sharing blocks.
- **817c3778, which has mends for both, saved all 40M** for the 90 s that it ran. An event took **8.1 µs of the machines, 3.7 times the limit of 2.2.** Alerts' p99 was 12.8 s, because queries queued on the ten hosts that were full.
- At 20M that build missed only alerts' p99, with 120 ms.

Nothing was wrong, lost or doubled in the four runs that finished. Every position and every tenant's total was checked, and 3,304 to 14,662 answers a run were recomputed.

## The table

10 January 2027, on 64 virtual machines of 8 cores, 33 of them with a log node. Each column is **one run, with thin windows,** on a tunnelled network. [What flatters and what harms](#what-flatters-and-what-harms) says more.
A cell with three figures gives **half of the machines, 90%, and the last.** One with two gives **the typical request and the slowest 1%.** Bold figures miss a limit of the standard load.

| | The limit | B | C | D | E |
| --- | --: | --: | --: | --: | --: |
| Build | | 8f6d98be | 8f6d98be | 817c3778 | 817c3778 |
| Events a second sent, and tenants | | 20M, 1,500 | 40M, 3,000 | 20M, 1,500 | 40M, 3,000 |
| Seconds of the load that were measured | | 240 to 330 | 120 to 210 | 120 to 180 | 45 to 90 |
| How full alerts' and panels' windows were, % | | 94, 14 | 57, 8 | 50, 7 | 23, 3 |
| Events saved a second | 120M | 20.0M | **16.9M** | 20.0M | 40.1M |
| *CPU for an event, µs* | | | | | |
| All work of the machines | 2.2 | 9.4 | 24.8 | 8.5 | 8.1 |
| Query nodes | 0.10 | 2.10 | 8.22 | 1.61 | 2.52 |
| Ingest nodes | 0.62 | 1.65 | 4.40 | 1.60 | 1.66 |
| Blob nodes | | 1.11 | 4.12 | 0.96 | 0.85 |
| Compactors | 0.30 | 0.50 | 1.03 | 0.45 | 0.49 |
| Log nodes | | 0.83 | 0.95 | 0.65 | 0.41 |
| Retention workers | | 0.15 | 0.20 | 0.12 | 0.09 |
| The tunnel, and the kernel's threads | 1.2 | 3.90 | 6.44 | 3.69 | 2.52 |
| Stolen, on top of all work | | 3.88 | 2.63 | 2.63 | 1.21 |
| *Bytes for an event* | | | | | |
| Received by hosts | 165 | 228 | 846 | 201 | 213 |
| Written to disk | 164 | 224 | 236 | 193 | 217 |
| Read from disk | 0 | 62 | 176 | 31 | 78 |
| Blocks for each batch | | 0.29 | 0.97 | 0.30 | 0.31 |
| *Phases, seconds* | | | | | |
| Hosts' first start, until ready | | 20, 22, 23 | 27, 30, 32 | 24, 28, 29 | 32, 44, 47 |
| Generators create tenants, in B to D during that start | | 9.7, 10.4, 10.6 | 23, 23, 24 | 17, 18, 18 | 6.1, 6.5, 6.9 |
| Generators fill in 40M rows | 0.3 | 1.6, 2.2, 2.4 | 2.3, 2.6, 2.8 | 1.3, 1.5, 1.6 | 2.0, 2.2, 2.4 |
| Warm-up, until a generator's limits first held | | never | never | 107, 167, 171 | never |
| From the load's end until no compaction was due | | 5, 10, 15 | 6, 27, 54 | 6, then not recorded | 6, 8, 13 |
| *Requests, ms* | | | | | |
| Acknowledgement | 6 | 198, **540** | **refused** | 196, 400 | 300, **3,400** |
| Alert | 6 | 21, **345** | **refused** | 15, **120** | 67, **12,800** |
| Panel up to an hour | 6 | 30, **435** | **refused** | 22, 146 | 91, **refused** |
| Longer panel | 6 | 30, 435 | **refused** | 21, 142 | 90, **refused** |
| First-time query | | 47, 990 | **refused** | 28, 305 | 92, **refused** |
| The ten largest tenants' p99: alerts; panels | | **1,880; 22,000** | **refused** | **152**; 222 | **14,000; refused** |
| Answered, % of queries or of batches, whichever is less | | 99.99 | **22.6** | 100 | **99.26** |
| *Where the mean batch was, ms* | | | | | |
| Waiting for its token to be trusted | | | 7,190 | | |
| Lingering, or waiting for the batch that saves its block | | 153 | 280 | 158 | 232 |
| Passed to another ingest node | | 2 | | 0.1 | 17 |
| Waiting for a processor | | | 1,350 | | 4 |
| Putting the block | 2 | 11 | 870 | 8 | 14 |
| Calling the log | 4 | 13 | 3,440 | 8 | 25 |
| *Where the mean query was on its shards' nodes, ms* | | | | | |
| Waiting for the log's position, and a snapshot there | 4 | 32 | 1,880 | 17 | 76 |
| Waiting for a processor | | 0.4 | 2,140 | | 248 |
| Waiting for a view | | 9 | 1,410 | | 82 |
| In a scan, waiting for its next block | | 4 | 300 | 2 | 12 |
| *Hosts' cores, % of the time* | | | | | |
| Working | | 37, 44, 49 | 85, 86, 87 | 33, 40, 54 | 64, 75, 87 |
| The mean of that: our user code; our system calls; the tunnel | | 17; 7; 15 | 47; 16; 21 | 15; 6; 14 | 36; 12; 20 |
| Stolen | | 9, 34, 53 | 6, 17, 47 | 6, 32, 41 | 5, 22, 50 |
| Idle | | 51, 60, 66 | 9, 11, 20 | 59, 68, 78 | 26, 41, 52 |
| *Hosts, % of the clock's time* | | | | | |
| The disk was at work | | 25, 37, 50 | 33, 42, 49 | 20, 30, 41 | 36, 48, 58 |
| Some thread waited for a core | | 19, 29, 36 | 71, 73, 74 | 13, 25, 35 | 49, 64, 75 |
| Some thread waited for the disk | | 4, 7, 11 | 6, 9, 12 | 3, 5, 8 | 6, 9, 13 |
| Some thread waited for memory | | 0 | 0 | 0 | 0 |

Stages come from goroutine profiles by Little's law, and a blank one was too small to be listed. Processes' times add up to as much as 9% more than the machines', which the kernel counts by ticks.
For each second on a core in E, query nodes' threads waited 2.3 s for one, ingest nodes' 2.8, blob nodes' 1.9 and log nodes' 1.7.

### The top of the profiles

These are shares of each role's CPU in E, with callees, over 20 s on all hosts.

| Role | |
| --- | --- |
| Query | Views' steps 41%. Within them, copying rows (`rowTable.with`, `block.Appender.Append`) 18%, and `Advance.startOver` 17%, which overlap. Grouping 17%, allocation 10%, decoding columns 9%. Serving the queries themselves 13%. |
| Ingest | Parsing 29%, decompressing 18%, encoding 9%. A quarter lies outside `Ingest`, in HTTP, sockets and the runtime. |
| Blob | System calls 55%. Puts 29%, reading files 20%. |
| Compactor | `Merge.Write` 68%, of which text columns are 36 points. |
| Log | System calls 30%, sending 18%, applying records 15%. 45% is under the node's one lock. |

## How the limit was counted

All machines ran `breakdown speeds` at once, and then the write path's benchmarks on every core.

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

The first 0.92 µs is our own loops run alone, so better loops could lower it. The 0.1 is assumed. Over half of the limit is this network's cost: without that it is 1.0 µs, and our processes take six times as much.
A request's 6 ms is three round trips: the client's, and then either a put and an append, or a question to the sequencer and its confirmation by a quorum.

## What broke, and why the last were last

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

## What to change, in order

The gains are worked out from E, and not measured.

| | Kind | Change | Gain |
| --- | --- | --- | --- |
| 1 | Busy | **Give query nodes less to do.** Views copy and decode rows that summaries would already have added up, and allocate 660 bytes an event. | From 2.5 µs to the bar of 0.75 frees 70 cores. |
| 2 | Tail | **Relieve a full host within seconds.** Its queries should go to their standbys as soon as they queue for a processor, and its new views should be built elsewhere. Balance by the time that a host really gets. | Two thirds of the waiting. The cluster had 138 idle cores meanwhile. |
| 3 | Waiting | **Stop asking the log for each query.** Confirm the positions of all shards of a log node in one call, and answer such calls outside the lock. | Up to 13 ms of 20 at half load, where it is the only large wait. |
| 4 | Busy | **Send fewer messages.** Twice the events took the tunnel only from 73 to 100 cores, and log nodes from 13 to 17, so most of their cost is not for events. A host with a log node sends 6,000 to 11,000 more packets a second than one without. Blob nodes answer 77,000 calls a second for 19,000 blocks. | 0.9 µs in the tunnel, and 0.7 in blob, log and retention nodes. |
| 5 | Waiting | **Have `plan` give enough log nodes, or let one use several cores.** Nine were too few for 8f6d98be, and were not tried on 817c3778. With 33, a first start takes 23 to 47 s in place of 8. | A default that works at this size. |
| 6 | A fault | **Don't take a new, steady tenant for a surge.** | The 0.6% of batches that were refused. |
| 7 | Busy | **Trim ingest's work around its loops,** which are 0.62 µs of its 1.66 when run alone. | 0.5 µs, to the bar of 1.15. |

**What stands between us and twice the limit.** That is 4.4 µs, and E took 8.1. Changes 1, 4 and 7 together would give about 4.3, so all three are needed. Disks and the network are half used, and compactors are within twice their limit already.
Cheaper events alone will not hold the waits: D missed with hosts a third busy. That takes 2 and 3. No number of cores is known to hold every limit at 40M. D nearly did at 39,000 events/s a core, which would be about 1,000 such cores.

## What flatters and what harms

- **Windows were thin,** since a disk had 24 GB free, and the time on the machines was limited. E is little more than a cold start: it shows that the rate can be saved, and not that it stays so. Memory was still growing in B and C, and the others were too short to say.
- **The largest tenant sent 204,000 events/s.** The standard load repeats one group of 75 tenants for each 1M, so it has no tenant of 4.7M. There were no faults, no real rules and no TLS.
- **Stolen time** was 9 to 15% on average, and differed between runs. It was 15% in B and 10% in D, which may be part of D's gain. Generators lost as much, and their lag's p99 was 17, 78, 9 and 960 ms, which is in the waits.
- **817c3778 differs from 8f6d98be by many commits,** so the table does not say what each gained. Summaries were off in both.
- **E had extra load.** Its cluster also held the 3,000 idle tenants of a false start, and 1M events/s from each of three generators had run there for 45 s. A run of 45 s also asks for every dataset's size each second, which made 2,900 more calls a second.
- **The disks looked over four fifths full** to the nodes, which may be why blob nodes rewrote 11 to 40 bytes an event.

## To repeat it

The hosts were AMD EPYC virtual machines of 8 cores and 32 GiB, dealt to three zones in turn, with no delay added between zones. There were 40 generators of 4 cores, which were 25 to 48% busy.
[The benchmarks' page](../../bench/README.md#where-the-time-goes) has the commands of `bench/breakdown`, which ran on all 104.

```sh
shardlog plan --cluster cluster.json --hosts $HOSTS --zones $ZONES --log 33 --insecure-network   # A: without --log
shardlog init --cluster cluster.json --host $HOST    # on all hosts, before any starts
shardlog host --cluster cluster.json --host $HOST
standard --cluster cluster.json --rate 40M --history 40M --seed 8004 --warmup 45s --duration 45s --check-for 2s \
  --generators 40 --slice $I --start-at $UNIX_TIME --json slice-$I.json
writepath.test -test.run none -test.cpu 1 -test.bench 'Compact/middling/keys|ParseAndEncode/standard/1000$'   # one on each core
```

The seeds of A to E were 8001, 8002, 8003, 8002 and 8004. The table has the other runs' rates and times. Each run needs a new plan. Five runs took 30 minutes of the machines.

## What I got wrong

- Twice the generators' start time passed before their history was in, which cost four minutes. I had allowed for the start of nine log nodes. Wait for `status` to succeed, and only then choose the time.
- I first reported A as a collapse that would last. Its later samples show that it was ending.
- I expected the stolen time to set B's tail, as [earlier runs](../real-machines.md) had guessed. But the quietest hosts had nearly as many slow queries as the typical one, which led to the stall.

## The next questions

Does the same size hold its limits with [witnesses](../reads-with-witnesses.md), [relief](../relieving-a-full-host.md) and cheaper views, and if not, what rate does? And does one tenant of several million events a second keep its alerts within 100 ms, and open a new dashboard in time? That needs about a hundred cores, which one machine lacks.
