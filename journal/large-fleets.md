# What grew faster than the fleet

Every figure is from 8 cores of a machine that others were loading too, one run each. Most causes were found by reading the code with
1,500 nodes in mind, and then measured with `bench/fleet`. [docs/scale.md](runs/scale.md) has the results.

## Every record went to every follower at once

A subscription was a request that was sent again after each page. With three log nodes and a few readers, many share a frame and nobody notices.
In a fleet, each data record has three compactors, three retention workers and a query node or two, each on another connection. And each
control record goes to every node: 6,000 records for 3,000 tenants, times 1,500 nodes. Each connection with a subscription also had its own
timer and a ping every 750 ms.

| Option | |
| --- | --- |
| Fewer stand-bys | Saves a third at best, and does nothing for the control log. Not built. |
| A tree of nodes that pass control records on | A second protocol with its own failures. Not built. |
| Poll | An idle shard would cost messages, and most are idle. Not built. |
| **Rest for up to a second after a page, unless the same client learns of a later position** | Chosen (0af72aa). |

Whoever waits for a record has just heard of it from `Committed` or `Append`, so the client can end the rest by itself, and no caller changed.
The price: a revoked token may last a second longer, and a paused sequencer of a quiet shard is noticed after 6 s instead of 2.
Timers were then put in step (e79ebba), since a wake-up costs more than anything that an idle node does once awake.

| Without those two commits, and with | 64 processes | 128 | 256 |
| --- | --- | --- | --- |
| Seconds to set up the tenants | 2.0, 2.0 | 6.0, 3.0 | 23.2, 12.1 |
| A query node's CPU meanwhile, s | 0.06, 0.04 | 0.16, 0.05 | 0.37, 0.14 |
| An idle query node, % of a core | 0.71, 0.34 | 0.78, 0.38 | 1.04, 0.51 |
| Cores busy under the light load | 1.2, 1.0 | 2.5, 1.9 | 4.6, 3.9 |

Setting up still grows faster than the fleet: every node applies every record, and the longer it takes, the more idle cost is counted in. The light load
has under one record a second in most shards, so it can't show the saving on data records, which was the larger reason. Without the commits I ran no fleet of 512 to its end.
The runs with them also had the priorities described below.

## 1,500 query nodes starved the log

The first run served after 17 s, and collapsed 10 s into the load: nothing was answered again before I stopped it. The machine was full, and the kernel gave a log node what
it gave each of its 1,500 clients. Each log node had run for 9 to 15 s and waited for 280 to 390. Clients took them for dead, redialled and retried every
subscription, which kept the machine full. Two changes went in together (b59bdb0), so I can't say which mattered: a subscription that finds no sequencer tries once a
second, and `up` runs a crowded role at a lower priority. The next run answered everything. I had expected to need starting in waves, and did not.

**That mend did harm at 512 processes.** "Crowded" first meant more than 16 nodes, which put ingest and query nodes behind 80 storage nodes and the generator.

| Run at 512 processes | Answered | Alert p99 | |
| --- | --- | --- | --- |
| Generator starved, lagging by 45 s | | | Stopped. From then on the cluster ran in its own session (`setsid`), which Linux schedules as a group. |
| No priorities | 100% | 1.9 s | |
| Roles of more than 16 lowered | 78% | refused | All 3,000 totals were right. |
| The same, beside other benchmarks of mine | 22% | refused | Nothing wrong was found, but only 1,428 totals could be checked. |
| The rule below, which lowers none here | 100% | 1.1 s | The machine was quieter too, so the priorities may not be all of the difference. |

So now a role is lowered only if it has 16 nodes for each storage node. These runs also show that a fleet with too little CPU gets worse and not just slower, because
every timeout makes more work. Nothing sheds that load. On real machines a log node has its own cores, but that was not tried here.

## Smaller things

- **A query asked for its dataset's width first** if the node had no guess, which with 1,500 nodes and 3,000 datasets is nearly always. Now it asks for a scan
  that is done only if one shard is all there is (c311d35). Not measured. My first version changed the request while a try that had lost its race could still read it (mended in e002168).
- **Ranking** 1,500 nodes for a shard took four passes, 18 µs. One takes 7 (429e6b4). The first query over 8,192 shards does it for each.
- **A change of members** had every role work out its placement again, and **adding a token** looked at every other token, on every node. Both mended, neither measured.
- **Threads.** 1,500 processes with threads for 32 cores could pass the kernel's 32,768 process ids. `up` now gives a crowded role fewer.
- **Balance** was mended later: see [placement](placement.md).
- **A wide query on starved nodes multiplies its own work.** Not mended. With 66 nodes in one process under the race detector, the test over 8,192 partitions took 9 s on
  8 cores. On 2 it had not ended after 35 s, and had 57,000 goroutines. Presumably every node looks silent, and second tries for a silent node are not rationed.

## A cold start of 1,560 processes never ended

This was on 16 machines of 2 cores, with 94 query nodes on each and a log node on five. A new cluster took about 90 s to serve. Killed whole and started again with 3,000 tenants, it had 14 of 320 sampled query nodes ready after
183 s, when I gave up. Every process asked for the control log up to ten times a second until it had a sequencer, which presumably kept the log nodes too busy to keep one. And each wanted the whole state at once.

Now the wait between those tries grows with the number of nodes, and the state is sent compressed (cc9444d, both together). The same restart had 15 of the 16 machines ready in 82 s; the last, with a log node, was not quite at 101 s. Few nodes became ready
between 35 and 72 s, and I did not find out why. With log nodes on machines of their own it took 19 s; that layout was not tried without the change. The price is that after the control log's sequencer fails,
a fleet of 1,500 may take 2 s longer to learn of a revoked token. A longer time for the handshake was written too and dropped: the transport caps it at 4 s.

**Left as they are:**

- **The list of incarnations in each log frame,** 17 bytes for each log node. With 16 of them that is under 300 bytes, and an idle log node's profile was half system calls, which go by frames. Recovery from old disks rests on that list.
- **A cold start asking every log node about every log.** The number of shards is fixed, so each node's part is too: a log node with more peers has fewer replicas. It is a safety check, and log nodes on their own cores were ready in 2 s.
- **Blob comparisons.** They were not among the first entries of an idle blob node's profile at 64 nodes. Making them rarer would leave missing copies missing for longer.

**Wrong guess.** I blamed the 1 s waits of 1,500 query nodes on their low priority. At normal priority, on two machines fewer, queries and acknowledgements were far worse. More cores mended it ([figures](runs/scale.md#with-more-cores)).
On the small machines, the worst seconds came just after the benchmark had read every process's metrics.

## The `fleet` run does not fit 32 cores

[It collapsed](runs/reference-after-ab18a17.md#fleet-5ef34b7), and that is **not mended.** I had taken it for a light load. But `--event-scale` leaves each tenant its 20 producers, so 200,000 events/s come as 45,000 batches.
A 26th of it, 114 tenants on 64 processes, held every limit on waits in one run, with 1.7 cores and 0.4 more for the generator. In proportion the whole needs 45 and 10, or somewhat fewer, since that run had more processes for each tenant.

In the collapse, 47% of the nodes' CPU was in the kernel, and about half of that in waking and switching threads. No function of ours had 1%. So a cure must make fewer calls for each small block, and cheaper code won't do.
A seventh of the batches collapsed too, which cost alone may not explain. Nodes lost touch with the control log, took each other's copies, and held requests while they doubted their tokens. I did not trace what began it.

Two costs that grow with the fleet were removed:

| | Before | Now |
| --- | --- | --- |
| Each ingest node decayed every tenant's buckets for each report, under the lock that batches take (a4ed9e3) | 1.9% of the CPU of an overloaded fleet of 128. With 3,000 buckets, of which ten are busy, 247 to 322 µs | 3.7 µs. With only the ten, 1.8 µs against 1.6 |
| A node that was out of touch parsed the cluster file again and again (82d07ce) | 1.3% of that fleet's CPU | It compares the bytes. Not measured |

Go's monitor thread was another 7% there, and reading each thread's `schedstat` 2%.
