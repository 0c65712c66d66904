# A full node's queues, and the views that filled it

Follows [starvation](starvation.md) and [admission](admission.md).

**Problem.** `TestPromises` under `-race` failed in CI on twelve cores ([K8](bugs/k8-checker-under-race-on-four-cores.md)). The other lanes took only 1.1 to 1.3 times their usual CPU there, so it had no margin.
Once a cluster is full each fault takes longer to heal, the load goes on meanwhile, and more events make every query dearer: that run took 867 s and saved a million events, where a healthy one saves 120,000.

All figures are single runs of the test's own load under `-race`, on part of a 32-core AMD EPYC virtual machine whose other cores were busy. Its speed varied about threefold from minute to minute, so only runs side by side compare well. No judged answer was wrong.

## Causes

On twelve such cores a8d38bd collapsed at once. One query node answered 200 of 657 queries in 10 s, and 172 timed out.

| Found | Change | By itself |
| --- | --- | --- |
| A scanner has 100 KB of buffers. Under `-race` a `sync.Pool` drops a quarter of what it is given, so new scanners were 57% of all bytes allocated, with two collections a second | Scanners and decoders use the stack in `base/pool` that encoders already did | On **six** cores, 40% of queries answered. This gain is mostly the race detector's |
| Views' upkeep had 72% of the slots' time. Over windows this small, views cost more than scans: query nodes took 3 to 4 cores with them, and 1.5 to 2.7 with none. A node was to become frugal at a wait for cores of 3, but closing slots holds that figure near 3: it read 2.6 | A node is **strained** for 10 s once two tenants' short queries have each waited 100 ms for a turn. It is then frugal, and drops the small views that don't pay | Not run alone. Always frugal, upkeep fell to 18%, but no more was answered until the next change |
| A tenant was swamped only after a wait of 3 or 6 s, whatever its clients' timeouts. So queues stood longer than those, and much that was let in timed out | A query is refused if one turn now takes a tenth of the time that it has left. A statement's later scans are not | Side by side for 60 s on six cores each: 458 timeouts became about 200, and 3,770 answers about 3,460 |

## With all three

| Cores | Result |
| --- | --- |
| 6 | Passed, with 72% of plain reads answered |
| 12, shared by two whole runs | **One passed, and one failed `fresh` once.** Both answered 72% |
| 10, shared by two | Failed `fresh`, or was stopped before its end |
| 4, or 12 shared by three | Fails: 22 to 35% are answered. Writes stay quick, and few queries time out |

So the load needs about six busy cores where it needed over twelve. That is near its floor: the other roles and the checker take 3.5, and plain scans 1.5.
Below that, the two tenants with 22 watched queries each get what the lighter ones leave, and their refused queries never earn views.

The log's simulator had also run on four of this lane's cores at idle priority. Nodes read idle time to decide what they can spare, so it now has cores of its own. The lane has twelve, as before.

## Tried and left out

| | Result |
| --- | --- |
| Half of the slots for short queries always open, and a quantum that grows with the wait for cores | 82% against 72% on six cores, and little on four, where the quantum alone did worse. Closing slots protects the compactor, which was not checked |
| Queries of under 250 ms keeping as many slots as short ones | No clear gain in three pairs |
| Keeping an earned view whatever its upkeep | Likewise |
| The stack for buffers that are taken for each group | Not tried further: it has one lock. At 10 µs a use on twelve cores it costs 1% more than a `sync.Pool` |

**Wrong guess.** I had called the profile flat. That was of CPU, where the race detector hides who called it. The profile of allocations and the scheduler's own counters showed both causes in a minute.
