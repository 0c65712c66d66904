# One tick, fixed routes, and a door

**[The next page](fleet-collapse.md) replaces the turns, and has the door serve batches too.**

**Problem.** A quarter of `fleet` fell to nothing saved, and stayed there. A small batch cost 0.65 ms if it shared a block and 3.5 ms if not, and sharing stopped just when traffic was cold, thin or slow. This page replaces the probe of [joining batches](joining-batches.md), and adds to [overload](overload.md).

**All times are single runs on two to four cores of a shared AMD EPYC virtual machine,** whose load was between 10 and 440 on 32 cores. The same build differed by half from one run to the next, so only the counts are firm. The small rig has 188 tenants with keyed batches of 4 events, from an open-loop sender that follows hints and retries for 30 s. No run had a wrong total.

## The tick

All of a node's waiting groups close at a multiple of 250 ms on the wall clock, and leave in one call to each blob node. A partition that is still saving two blocks skips up to three ticks, so load makes blocks fewer.

| Small rig, 3,560 batches/s | 8f6d98be | 179bb5aa |
| --- | --- | --- |
| Blocks a second, of at least 752 | 914 to 1,131 | 729 to 779 |
| The same in the first 5 s | 1,325 | 779 |
| Write path, µs a batch, by 5 s | 441 to 513 | 399 to 457 |
| The same in the first 5 s | 818 | 579 |
| Acknowledgement p99, ms | 287 to 301, and 705 at first | 331 to 351, and 411 at first |

With the later changes, and others' work on log and blob nodes, 4,500 batches/s cost 335 to 377 µs. **The bar of 300 µs is missed.** Of 335, ingest took 209, the log 80 and blob nodes 31.

The standard load at 150,000 events/s, side by side, gave 3.48 and 3.32 µs an event over the write path, and an acknowledgement p99 of 325 and 360 ms. Alerts' p99 was 86 and 108 ms, from 385 alerts. Whether a heavy node's burst at each tick delays queries was not settled. If it does, give heavy streams other phases.

### Who must not wait

| Option | Result |
| --- | --- |
| The probe: hold nothing for half a second, and compare | All nodes paid the full price at once, and thin streams never qualified. Removed. |
| By connection: a request that follows its connection's last reply | A pool that reuses its last connection looks the same, and a proxy hides it. Not built. |
| **By the stream's timing:** batches come just after receipts, and then nothing until the tick | Chosen (`holding.go`). Waiting is the rule, so a wrong verdict needs evidence. |

On a simulated clock with 5 ms saves, two senders that wait keep 97% of their rate, on one node or two. Three guesses were wrong:

- **Counting batches as evidence.** With real saves of 60 to 100 ms, "just after a receipt" covered most of a tick, and blob nodes got twice the calls. Evidence is now in bits, and under 1% of timers' batches go unheld in the simulation.
- **That producers on timers overlap.** Ones that take even turns never do while saves are quick, and look like one sender. On a crowded node such a stream is held once in 10 s, to find out.
- **That silence shows every waiting sender.** A backfill beside live producers got one batch a tick. So a small trial remains (`trial.go`), for streams whose receipts are followed quickly more often than by chance.

## Routes

A node forwards its first batch of a dataset by a guess, so only the gatherer asks the log. A gatherer is ejected or shunned only by a node whose own blocks are much quicker. In the first 5 s of the small rig, forwarded batches fell from 225 to 53 a second, since hints came sooner.

My first rule still shunned a gatherer for 30 s when a sender hung up. A load balancer that dropped its connections thus scattered a whole node's batches. Ejections still happen about once in 2 to 5 s in an overloaded rig.

## What a request costs

Bare servers on one core, in µs a request, in two runs each. gnet has no HTTP parser, so it used fasthttp's.

| | net/http | fasthttp | gnet |
| --- | --- | --- | --- |
| 900 a second, answered on a tick | 126, 146 | 91, 101 | 100, 116 |
| 10,000 a second, answered at once | 39, 43 | 27, 30 | 28, 29 |

So another server would save about a tenth of a small batch, and would need the port's limits, dating, TLS and HTTP/2 written again. For refusals the gain is larger, since our handler doubles net/http's cost. The **door** therefore only refuses. It reads a request with fasthttp's parser before net/http sees it, and only while the node sheds load. By its share of a profile such a refusal took about 38 µs on crowded cores, over half of it in the kernel. **The bar of 30 µs is not shown.**

## Overload

The small rig had two cores and two ingest nodes, and saved 3,300 to 5,300 batches/s at best, as the machine's load varied.

| Batches/s saved | About 2 times that | About 4 times |
| --- | --- | --- |
| The door, with a limit on batches in progress that follows the builds' lag | 3,700 to 4,700 | 2,500 to 4,000 |
| The same, on a busier machine | 1,300 to 3,000 | 1,600 |
| Tenants take turns, and refusals are paced | 3,400 to 5,100 | 1,500 to 2,800 |
| And new connections are paced | | 2,700 to 5,200 |
| Turns without any pacing (af2d6957), on 1.2 cores that save about 2,300 | | 360 to 890, and under 200 at 8 times |
| **Turns, with pacing only past 2.5 refusals a batch** | 2,300 to 5,400 | 3,000 to 3,500 |

At 4 times, the sender ran out of connections and dropped up to half of its tries, which flatters every row. **The bars of 90% and 75% are not shown.** Recovery was timed only without pacing: the last refusal came with the last retry.

- **A window alone does not level off.** Each tenant still gets a block a tick, so the blocks' half of the cost stays while fewer batches get in. Turns admit the same batches in fewer blocks.
- **Connections were the next limit.** One costs 200 to 330 µs to open, use once and close. Tenants now get twice as many, and a connection whose sender has left a long queue is closed unread.
- **Pacing broke the probes.** Under `bench/standard`, whose balancer closes every connection to a node that misses a probe for 1 s, an eighth of `fleet` on four cores fell to 4% saved. Without pacing a sixteenth on two cores still fell to about 20%.
- **One cause of that was the turns themselves.** Tenants that each waited for their own credit fell into step, and one tick in four had all the work. Once each tick's budget was dealt out, the same run kept 65% of the load, on cores that could take about 85%. Pacing came back after that run, and begins only beyond the refusals that it had.
- **That collapse is not cured.** When the machine's load was 280 to 340 and not 120, the same build fell to 5%, as did the last one, in two runs. Once a probe has been missed, every try needs a new connection and loses its hint for 30 s, which costs more than the batch. The next step is to answer probes without their waiting behind batches, or to have the balancer wait 8 s, as the proxy does.
- *A higher priority for ingest* gained nothing clear, and *compaction's duty cycle* played no part.

On three cores that sixteenth saved everything from a cold start, with 2.3 cores busy on a very crowded machine, and an acknowledgement p99 of 1.4 s.

## Shared records

Small tenants do not share a record and a blob. Log, blob and worker nodes are 125 to 170 µs of a batch, and about 40 of that is idle cost, so sharing could save 80 µs at most. That would about reach the bar, for new formats and for erasure that spans tenants. Measure `fleet` on quiet cores first.

## Checks

The fault checker goes through the tick (`ingest_ticked_batches_total`) and, with the fault `write-flood`, through the door (`ingest_door_refusals_total`). It caught a bug planted in each: a tick's block that has only its first batch's key, and a refused batch that goes on to be saved. It does not reach the turns or the pacing, which only unit tests and the runs above cover.
