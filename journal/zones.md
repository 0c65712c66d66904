# Zones

**Problem.** Logs, blobs and query nodes each had their own hashing, and knew only hosts. With two hosts of six down, 10 of 64 logs and the control log stopped, and 31% of alerts were refused.

**Decision.** `internal/topology` has one rule: a host has one copy, and a zone a minority, or as few as the zones allow. The three rankings keep their pinned hashes, so a cluster without zones moves nothing.
Stand-ins obey the rule too, so any majority is in two zones, and a put needs no further check.

| Question | Chosen | Not chosen, and not built |
| --- | --- | --- |
| A zone of three is away for long | Stay a copy short. Dead members still count towards the rule | Rebuild in the other two: one of them then holds a majority, and both need half as much disk again. Four voters, two in each: no majority in a zone, but pledges work only with three |
| Giving zones to a running cluster | One record for all hosts, so copies move once | Editing the cluster file: two lists would have one version. A record for each host: copies move at each step |
| Replacing a voter within its zone | Add, then remove, as on one host. If the zone fails between the two, the log waits, and loses nothing | Joint consensus, which the recovery from old disks would have to learn |
| "Not found" while a zone is away | Silent nodes count for the copies that the rule lets them have. After a change of zones, a node's word counts only once it has compared again | Counting nodes: with two of six silent, no absence could be proved |

## What the checks found

Killing a zone worked at once. My wrong guess was that cutting one off is the same, and that pausing its processes would test it. With packets dropped between network namespaces, and clients still reaching the zone, each of these took a run of its own to show:

| Finding | Mended by |
| --- | --- |
| The zone stayed ready, and refused a third of all queries, for 19 s | Asking the shards after 2 s of silence, not 15. Now 5 to 6 s |
| It sent `unknown` notices during the cut, since calls to a silent peer soon fail at once, which passed for a refusal | Only a refused connection counts as hearing a host |
| It sent or recorded `unknown` as it rejoined, since the log came into reach before its peers did, and its failures passed for the latest news | An isolated evaluator records and claims nothing until it has heard all peers, or for 10 s |
| It took its shards back cold: alerts up to 3.2 s | It cordons itself, and warms. Then 160 ms |
| The others' ingest nodes each got 1.5 times their share, and took that for a surge | Surges are judged over all nodes |

The simulator left a majority in one zone in 3 of 4,000 seeds, when two voters were being replaced at once. "Remove one of the two that crowd each other" became "never lower the number of voters that don't crowd each other".
In 1 of 9,000, leadership then passed back and forth for ever between a leaving voter and its heir. With both mended, 9,000 seeds pass.

## Runs

`bench/standard --hosts 6 --zones --host-flag=--memory=1GiB --rate 100k --history 3M --real-rules 2` (3 for the last cuts), with 36 processes and the generator on three cores of a very busy machine, about a third used.
**Windows were thin:** 36 to 72% full for alerts, and 7 to 16% for panels. No run lost or doubled an event, or gave a wrong answer.

| Disturbance | Result |
| --- | --- |
| `kill-zone`, for 40 s | Back in 1 s and 0 s. Its return missed no limit |
| The same with 512 MiB a process | Back at once, but **its return was outside the limits for 15 s**, with alerts up to 7 s and 36 refused. The cause is not known |
| `cut-zone`, for 30 and 41 s | Back in 5 and 6 s, and no rule `unknown`. **99.89% answered,** since the 19 batches that were under way at the cuts were due in the second before |
| `lose-zone`, and 330 s more | Back in 1 s. Blocks, logs and uncollected blobs stayed level. Memory rose 21% as the windows filled |
| `give-zones` | Done in 5 s, twice, with no failed request and no limit missed |
| None | 132 bytes an event between zones. Two copies of a 30-byte event, written fresh and merged once, make 120 |

A delete stays listed while a zone is away, and so counts towards `pending_deletes`. That is right, since those disks have the bytes, but a zone that is gone for good must be removed in the end.

## How many shards

Three hosts with a node of each role, one run each:

| Shards | At rest, for each host | CPU for a killed host's failover | CPU in the 12 s from its return |
| --- | --- | --- | --- |
| 64 | 21 thousandths of a core, 61 MiB | 0.3 s | 1.2 s |
| 2,048 | 25, 89 MiB | 0.5 s | 2.7 s |
| 8,192 | 36, 169 MiB | 0.9 s | 5.3 s |

So `plan` takes four shards for each of a hundred times its hosts. The largest cost is a backup, which writes a file for each shard: 5 to 6 s with 4,096, against 0.1 s with 64. `up` keeps 64.
The cost under load was not compared. More partitions than shards get a warning and no refusal, since programs that ask for them work.

## A zone's return

Seconds of processor time by role showed three things that filled the cores when a zone came back:

| Cause | Change |
| --- | --- |
| Each returning query node warmed with a whole core at least, and the first was sent cold a shard that was being moved to it | Down to a tenth of its processors, and it warms for those shards too (b41a646d) |
| As a cut healed, its rules were tried again on whichever peers came into reach first. Those began to build all views of shards that weren't theirs | Its tries count as hedges until it has rejoined (0ebb2a93) |
| Blob nodes compare copies every 10 s, and then each fetched 128 MiB/s, ahead of the other roles | Repair yields from 75% busy, down to an eighth (e4dbc40f). A host that stays full regains its copies that much more slowly |

The last is the likeliest cause of [the stall of acknowledgements](incidents.md#runs) 11 s after a cut had healed, in a run with all hosts on one disk. **That is not proved.**
With data in memory, eight cuts showed no such stall. In some, blob nodes took one or two cores 5 to 10 s after the cut healed, and acknowledgements up to 1.1 s.

`--hosts 6 --host-flag=--memory=3GiB --rate 220k --dense 4m --real-rules 3 --disturb give-zones@5s+20s,cut-zone@30s+25s,kill-zone@95s+20s,lose-zone@160s`, with data in memory.
All 36 processes shared four cores of a very busy machine, so a lost zone took no processors with it, and a returning one took the others'. Panels' windows were thin.
Nothing was lost or wrong, no rule went `unknown`, and requests failed only at the cuts. Misses are in bold.

| | 0ebb2a93 | Again | Again | With repair yielding |
| --- | --- | --- | --- | --- |
| Busy beforehand | 39% | 41% | 53% | 57% |
| `give-zones`: alert, panel and acknowledgement p99, in ms | **182, 335, 650** | **375, 2,140, 910** | **1,140, 2,600, 1,860** | 71, 74, 305, but **the ten largest missed a limit** |
| `cut-zone`: back in | 7 s | **14 s, and misses in 3 later seconds** | **15 s, and in 2** | Not looked at apart |
| Its return: limits last missed after | **2 s** | **9 s** | **10 s** | **2 s** |
| `kill-zone`: back in | 2 s | 3 s | 2 s | Not run |
| Its return | No miss | **Panels, once, 35 s later** | **13 s** | Not run |
| `lose-zone`: back in | 2 s | 2 s | 3 s | Not run |

A run at 180,000 events/s, a third busy and with only the first change, held every limit: two cuts were back in 8 and 5 s, a kill in 7 and a loss in 1.
One of 5ef34b75 at 250,000, with 2 GiB a process, missed limits for 13, 6 and 11 s after its three returns. Those two differ in load, so they don't measure the change.
**A return still misses limits at half busy.** Logs and compactors catch up unpaced.
