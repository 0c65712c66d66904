# Why `fleet` collapsed

**Problem.** With [the tick and the turns](one-tick.md), half of `fleet` still saved 1 to 2% of its load, and the whole did not start within a minute. Nobody had profiled either.

**Method.** A part of `fleet` keeps its ratio of processes, tenants and batches to cores: a tenth has 51 processes on 3 cores, a quarter 128 on 7, and a half 256 on 13. All roles were sampled by core, with the kernel. The cores were part of a 32-core virtual machine that others kept full, and at times a third of them was stolen. **The same work took up to twice as long from one run to the next.** So times compare only where two builds ran side by side, and every figure is of a single run. No run that reached its check had a wrong answer.

## The loop

A quarter on 76604a7c saved 9 to 94 of its 14,100 batches a second.

1. **A cold start costs several times the steady load.** Every batch needs a new connection, is forwarded, and brings fields that its shard has not seen. Each 100 ms of delay has the senders open 1,400 more connections.
2. **The budget for each tick began at what the node had done so far, which was next to nothing.** Each late tick then cut it. But ticks were late because of the refusals and of the other processes, and no cut cured that. So it stayed at its floor, and a node spent its time refusing.
3. **Lateness closed connections.** After a stall of a second, each reply closed its connection, so that the next request would not be dated from before the stall. The benchmark's balancer closed all of a node's connections for one late probe. The client then steered nothing to that node for 30 s.
4. **Other roles did more while the log was slow.** Each late read of the control log had a node fetch the whole state from its peers, as JSON, under their locks.

The collector was not the cause: it took a tenth of an ingest node, at under one cycle in 5 s. Nor was the limit on connections.

## What changed

| Change | By itself |
| --- | --- |
| **A window on the batches in progress replaces the budget and the turns.** It narrows to 2 s of the node's own rate, but no less than 32 for each tenant, and only while the node is short of processors | With the next two, the quarter went from under 100 batches a second to 7,600 to 13,900. In a simulation, lateness that refusals don't cure now costs no batch |
| **A node that is behind skips ticks,** for all of its partitions together | Blocks of 10 batches in place of 4.7, when it applies |
| **The door serves plain small batches** past net/http, and finds hang-ups through the poller | What the port and the handlers add to a batch fell from about 50% of an ingest node to about 35% |
| A reply at the door renews its connection's date if the socket is empty | Not measured apart |
| A gatherer withholds hints only if no peer has been as slow | Forwarded batches fell from 9% to under 1% of an overloaded quarter's |
| A tick's tiny blocks go to one group of blob nodes, wherever they are read. And the convoy waits for blocks that have had to ask the log about new fields | The first gained little alone. Together, a blob node's puts fell from 86 to 47 calls a second, for 1.6 times the copies |
| The room for names of fields is sampled, as that for keys is | One question to the log in place of two, for most blocks of the first minute |
| Heartbeats visit the shards in up to 32 parts | The burst of four questions for each shard, every 33 s, is gone. It was 16,000 in a quarter |
| A crowd's processes get 1 ms of timer slack | Side by side, a twelfth took 1.98 cores for 2.19. Blob nodes gained most, a fifth |
| A thin stream's blocks gather for 25 s, or up to 64 blocks | With 30 s, side by side, 2.19 cores for 2.27 |
| Workers have their own connection for the control log | They had made 201 of the 205 borrowings of the state in a half. The gain was not measured |
| The balancer keeps a node that answers batches, and gives a silent one 8 s, as the proxy does. A hint ends the client's shunning | The quarter's first gain came without these |
| On a crowded machine the log nodes share half of the usable memory | By arithmetic, 256 MiB each would have been full of keys after three minutes |

### The log

Founding a log has each replica probe every other node, and each repeated that on a timer. With 16,384 logs and 16 nodes, a round is 737,000 probes, so the timers came due before the last round had been read. **A probe is now repeated only once its peer has echoed the last.** In the simulator, founders that read 500 ms late sent 2.15 MB before and 0.45 MB now.

That was not enough on real processes. 500 clients gave each handshake up after 3 s and dialled again, so the log nodes, with 6% of the machine, accepted only dead connections. Every log node also fetched all nodes' whole surveys each second, and the clients' retries kept the control log's three replicas too busy to elect. Now a late handshake lengthens the next, a crowd's other nodes give way to those that store, surveys have only the logs that clients have seen, and the retries slow with the crowd. These were not measured apart.

The elections of a cluster that already served were handovers. Whichever node ordered the control log was late while thousands of tenants were made, gave all of its logs up, and so passed the lateness on: three nodes in 6 s. A node with a busy control log now keeps its logs, and nodes that have handed over are left out of the median.

### Two regressions of the tick

A sender that waits for its receipts and goes round many datasets looks, at any one node, like thin streams on timers. No signal that a node has tells them apart, so the short tick went from 50 ms to 10, which is the blob client's own wait. In a simulation that sender went from 22 batches a second to over 90. Thin streams can now wake a blob node five times as often.

A new tenant's usual rate was the median of three samples, two of which lacked part of their time or the peers' reports. Those two no longer count. And what a tenant has lately sent below its usual rate may come as a backlog.

## Results

**`fleet` starts, and no longer collapses, but it does not hold its limits.** Its capacity is about its load.

| Run | Bar | Result |
| --- | --- | --- |
| The whole's start, on 26 quiet cores, three times | Set up in 2 minutes | Serving after 24, 24 and 18 s, and set up after 49, 39 and 33 s. 76604a7c, in turn with it, was not serving when it was stopped at 35 s |
| The same, idle for 15 s, 10 s later | Under 4 cores | **Missed:** 5.5, 5.3 and 6.4, of which query nodes 2.0 to 2.3 and log nodes 1.1 to 1.7 |
| | No election after the first | **Missed:** 23,200 to 24,100 for 16,385 logs until it served, and 3,600 to 7,600 afterwards. Two to five nodes handed their logs over during the start, and took them back |
| A half on 13 quiet cores, three times, at bcee98ef | Everything saved | **Missed:** 4 to 58%, 23 to 91% and 38 to 98% answered, by 10 s. A refused batch counts as a miss even if its retry is saved. c1638c7 saved nothing. Alerts' p99 was 0.6 to 4 s |
| A twelfth on 5 mostly idle cores | Every limit | Held for 20 s, with an acknowledgement p99 of 355 ms |
| | 300 µs a batch | **Missed:** 319, of which ingest 153. On three full cores, with the later changes, about 330 |
| An eighteenth on 2 cores, with 3,800 batches a second | | All saved |
| With 7,500, about its best rate | | About 5,100 saved |
| With 15,000 | 90% of capacity at twice that | **Missed:** 1,000 to 2,100 saved, and `/metrics` did not answer for most of the run. There was no election |

The whole was not run under load, since its generators need about eight cores. Nor were the burst, and the time to come back from an overload.

**What stands in the way.**

- **Connections, under overload.** Senders that never wait open as many as they may, and a node with 256 MiB keeps 2,457. At 15,000 batches a second, accepting, closing and the first requests, which net/http serves, took about 40% of an ingest node, and building blocks 8%. Pacing from one refusal for each batch on, in place of four, saved 2,100 a second for 1,500 side by side, and the same at half that load. It kept `/metrics` silent for longer, and was taken back. Counting closed connections against that pace showed no gain, kept `/metrics` silent for a whole run, and was not kept. The next step is a connection that costs no goroutine and no buffers while it waits, so that none need be closed, and a door that takes first requests.
- **The swing.** With no margin, anything periodic starts a backlog: the minute's burst of alerts took query nodes from 2.7 to 4.4 cores of 13, and the batches saved fell by half for that time. The backlog then drains at the overloaded price.
- **A core that is full is slower.** A batch cost an ingest node 153 µs on idle cores, and 180 to 330 on full ones.

## What was not built

- **Shared records and blobs.** They must stay within a shard, and `fleet` has 3,000 tenants on 16,384 shards, so five in six are alone in theirs. Sharing would first need tenants to be placed together, and home shards are fixed by a hash. A skipped tick saves the same costs, and needs no format.
- **A port without a goroutine for each connection.** The kernel has a quarter of an ingest node's time, and building blocks a fifth. No other single step has over 3%.
- **A delete as one record,** which [the burst](fleet-upkeep.md#the-burst) needs.

## Wrong guesses

- **That a window can't level off,** as the last page says. It can once blocks grow with the queue.
- **Looking for a hang-up once a second for each batch.** Under overload that took 5% of a node.
- **That fewer threads would help.** `GOMAXPROCS=1` made no difference on three cores. The monitor thread's naps were the cost.
- **That a convoy was one call to each blob node.** In a cold start nearly every block went alone, which only the count of calls showed.

## Checks

`write-flood` now floods two tenants, and CI requires `ingest_door_batches_total` and `ingest_paced_refusals_total`. The checker caught a bug planted in each path: a batch at the door that loses its key, and a paced refusal whose batch is saved. The narrowed window and the skipped tick only change a bound and a wait on paths that it goes through. It did not reach them then. [A later check](runs/check-of-rare-paths.md) does.
