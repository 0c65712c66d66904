# One admission controller

## The problem

When one tenant's events rose 50-fold and 30 people opened dashboards on it, all of its rules were `unknown` for over a minute. Rules waited in the same first-come queue as dashboards, and were refused there.
Ingest watched only its own queues, so it took all that it could meanwhile. There were three fair schedulers, three memory budgets and three adaptive limits, and a priority would have had to be built into each.

The roofline says that not everything can be served. On the rig below, the incident adds 250,000 events a second, which cost about a core before any panel. The crowd's 450 panels all differ, so keeping them current is
110M pairs of a row and a view each second, or another core at 10 ns each. There is one core to spare. So admission can only choose who pays.

## What was built

| | Replaces | Rule |
| --- | --- | --- |
| `admit/sched` | Query's scheduler, ingest's fair queue, the compactor's channel of cores | Rules wait only for each other. Within a tenant, a job ranks by its age, size and priority in one formula. A scan is refused by the wait that is foreseen from the rows ahead of it |
| `admit/budget` | The sharing rules of queries, batches and small bodies | An account grows within its class's kept part, or if it is alone, or if it leaves the others' parts and its tenant is within its share |
| `admit/limit` | Ingest's congestion window, the gate's cuts, the limits on turns | Ingest's window, which now also halves on a starved timeout, and ignores a delay that is level (TG4) |
| `ingest/surge.go` | Nothing | While rules run late, cut the tenant that is furthest above its median rate |

The compactor still orders the jobs that have yet to start by itself. They are planned again while they wait, so they are not goroutines that could queue. `ingest/memory` keeps the ceiling and the cutting off of slow uploads.
A free slot takes no timer and no channel, and a request without a window no `AfterFunc`: 2.3 µs and 0.3 µs on a saturated machine.

## Results

```sh
go run ./bench/standard --rate 100k --real-rules 5 --warmup 60s --duration 110s --cores 0-1 --disturb KIND@30s+60s -- --memory 1GiB
```

The generator shared the two cores, which were then about half busy. The rest of the machine was busy with other work, and old and new did not run in turn: ab18a17's runs came half an hour earlier.
Every tenant has five real rules. No answer was wrong. All runs are listed.

| Runs | Rules `unknown` | Worst change (15 s) | Others' alert p99 | Panels in time, of 1,350; or events/s saved | Failures within 2 s | Back, if within 17 s |
| --- | --- | --- | --- | --- | --- | --- |
| `incident`, ab18a17 | 9; 10; 5 | 80s; 82s; 69s | 43.5ms to 860ms; 60ms to 240ms; 43.5ms to 660ms | 0; 5; 0 | 1043 of 2411; 1018 of 2471; 998 of 2317 | no; no; no |
| `incident`, new | 0; 0; 1; 0 | 9.9s; 10.6s; 11.6s; 10.4s | 130ms to 174ms; 67ms to 99ms; 72ms to 8.4s; 97ms to 120ms | 672; 1226; 1036; 254 | 1165 of 1222; 605 of 605; 798 of 811; 1205 of 1287 | no; 13s; no; no |
| `crowd`, ab18a17 | 0; 5; 1 | 10s; 32s; 11.8s | 37ms to 142ms; 81ms to 260ms; 23.2ms to 126ms | 651; 167; 373 | 268 of 1281; 937 of 2218; 249 of 1545 | 17s; no; 16s |
| `crowd`, new | 0; 0; 0; 0 | 10.2s; 10.2s; 10.2s; 10.2s | 46.5ms to 106ms; 21ms to 122ms; 25ms to 228ms; 14ms to 130ms | 1229; 525; 333; 788 | 526 of 526; 1412 of 1462; 1536 of 1603; 1066 of 1123 | 10s; 5s; 10s; 17s |
| `overload:5`, ab18a17 | 0; 0; 0 | 10s; 10.2s; 10.2s |  | 383k; 378k; 339k | none; none; none | 17s; no; 15s |
| `overload:5`, new | 0; 0; 0 | 10.2s; 10.4s; 10.2s |  | 489k; 488k; 479k | none; 0 of 1; none | 12s; no; 10s |

The first three new runs were at "Keep places for repeating queries, and have a crowd go on waiting for its views", with the flow, so they hold that day's other gains too. The fourth were at "Tell queries apart by their quoted digits, …".
The one `unknown` rule belonged to the largest tenant, which was not the disturbed one. I guessed that its views had been evicted, and now panels go before alerts, whoever's they are. That cause was not confirmed.

On a rising load (`--rate 120k --history 3M --warmup 60s --duration 70s --disturb ramp:7@0s+70s`, three cores and a fourth for the generator, in turn) **the new build missed a limit sooner than ab18a17,** and neither showed 75%:

| | First stretch of 10 s with a miss |
| --- | --- |
| ab18a17 | At once; at 87% busy and 680,000 events/s; none, up to 71% |
| New | At once; at 53% and 577,000; at 48% and 578,000 |

In the new build's first run, acknowledgements were already slow in the warm-up. The cause of the other two was not looked for.

## What each change gained, and wrong guesses

These are single runs.

- **Priority alone** (5872766, at 80,000 events/s, with the views of ab18a17) took the incident from five `unknown` rules and a worst change of 68 s to none and 10 s. The crowd's refusals went from none within 2 s to all, only because the gate now waits 1.5 s and not 2.
- **I took slowing ingest for the cure of an overload.** With the flow's first version it made matters worse: 8 rules went `unknown` at five times the events, where ab18a17 had none. With slowing off it was 12, so the cause was elsewhere.
  Refused batches come back up to 30 s late, the flow kept up to 4M rows open for them, and those filled a heap of 1 GiB. What then sustained the collapse was ours:
  - The heap's excess is an integrator that moved once for each collection. It ran far ahead of the views, which give memory up only at their next step, and had hundreds of them evicted and the cache emptied. It now rises slowly, and both have a floor.
  - Rules outranked the steps that they needed, so each scanned an ever longer backlog. Long upkeep now has slots of its own, and on a pressed node queries wait for it.
  - Each scan read 32 MiB ahead, so a pile of them filled the pool and all started again. A tenant's jobs now share that.

  None of those was enough: after them, runs had 2, 9, 11 and 15 `unknown` rules, though the events saved rose from 281,000 to 471,000 a second.
  Bounding the open rows, with no refolding at every step of a pressed tenant, gave none, in a build that lacked the damping.
- **One threshold of 50 ms for lateness** saved 281,000 events a second of five times the load, against ab18a17's 383,000. When most tenants surge there is nobody else to spare, so it is 500 ms then: 370,000.
- **A usual rate for each node** took a failover for a surge, and refused 2% of batches. Nodes now add up their rates.
- **Masking all quoted digits** to recognise a repeating query made `'svc-1'` and `'svc-2'` one query. A crowd of new ones then counted as repeating, and a true repeat was refused 25 times in 39. With only dates masked, and places kept for it, it was 1 in 75.
- **Refusing by foreseen wait alone** would turn away most of one new dashboard on a large tenant. A burst of under 32 is refused only what would pass its deadline.

## K9

`check run --seed 106001 --nodes 5,5,5,55,6,2 --shards 1024 --faults kill` on two cores, cut off after 100 s and so not judged. These are the tries to write from second 15 to 75, in two pairs of runs:

| Ingest's windows | Saved | Refused | Timed out or 503 |
| --- | --- | --- | --- |
| On | 573, 277 | 8,150, 4,477 | 7,219, 7,926 |
| Off | 489, 322 | 4,651, 2,638 | 7,350, 8,449 |

The harm that an earlier single run had shown did not come again, so starved nodes are no longer exempt. But nothing was gained either, and K9 stays open.

## What is left

- **Other tenants' p99 more than doubles** in most runs. A crowded tenant keeps one slot in each class, which on two cores is most of the machine, and the collector's work is shared by all.
- **The crowd's views do not fit 1 GiB.** A quarter of its panels are exact percentiles and distinct counts. Goodput is level for about 40 s, and then falls to a quarter as the heap fills.
- **Some failures are late:** up to 6% in the runs above. Panels that were let in to wait for a build can time out, and a query that has queued for memory is refused after 15 s. A build's cost is not foreseen.
- **Limits are often not back in 10 s.** The refused batches come again, and may be slowed again.
- **In an incident the tenant is slowed to about twice its usual rate,** even when it is the crowd that makes rules late. Senders that give up after 30 s then lose most of the surge, which ab18a17 saved.
- NV5's cold start was not run at full size.
