# The check at the end of the round

A model that wrote none of the code listed the promises, recorded what clients sent and got back while nodes failed, and judged that record. This is for issue 78. The last runs were on e0b611f7, after the round's last fixes.

**It found no loss, no double count and no wrong answer. Several runs failed promises about time,** and [those failures](#what-failed) stand. The run of 300 processes still fails.

## The promises

Numbers are those of [the list](../../docs/promise-list.md).

| Promise | How the record was checked | Rig |
| --- | --- | --- |
| Batches are saved whole and once, with one receipt (1, 4 to 7, 9) | Answers are computed again from the batches at their positions | both |
| Answers are exact and fresh, and no position goes back (13, 15 to 17, 70, 85, 102) | The same, and by the times of requests, across nodes and datasets | both |
| Views, summaries and table views change no answer (88, M1) | The same, beside late and early events, seven kinds of delete and repartitioning | record |
| Deletes, retention, drops, replacements, derived fields and weights (20 to 24, T5 to T7) | Each event has the position at which it goes | record |
| Instalments (M7) | Each is exact from its `since`, at the whole answer's positions | record |
| Rules in SQL and their notifications (78 to 80, 176) | Values are exact. Two webhooks, of which one fails at times, get each change in order | record |
| Tails, sources, shippers, tokens, dashboards and the audit log (10, 61 to 64, 113, 129, 158, 160b) | By their own histories | record |
| Hosts upgrade one at a time and go back (138, 140, 155, 169) | The same record, under load throughout | record |
| Ids and keys count once past the key window and through a restore (8, 82, 83) | The window is 15 s. Documents come again in other company | round |
| Samples (M2, M3) | The greatest value of each millisecond, in PromQL and SQL, beside deletes | round |
| A lost delete is repeated by position (156) | A backup from mid-run is restored. Each delete is repeated twice, and must spare new events that match | round |
| Service returns, and no node crashes or says 500 (36, 38, 39, 44) | Whole within 120 s of healing, and no stall of 20 s on the majority's side | both |

## The rigs

Neither is in the repository, or shares code with test/check. Each host has its own network namespace and file system, and a power cut loses what was not synced. **Record** is an earlier tester's rig, which gained instalments, panels for tables, upgrades, damaged disks and a large history. **Round** is new, and uses the same hosts and faults.

| Planted bug | Result |
| --- | --- |
| A read needs no witness | Caught, with 437 stale positions |
| A repeat of a lost delete takes later events | Caught |
| An instalment lacks its first second | Caught |
| An event whose claim is forgotten passes for new | **Missed** in 60 s, and caught in 150 s. Doubles first showed after about 70 s |
| A table view keeps its deleted rows | **Missed** while no table view served a query. Caught once the rig had panels for tables and a higher rate |

[The last check](check-of-witnesses-table-views-and-shared-scans.md#a-planted-bug-that-was-missed) missed the first. What catches it is a lopsided cut, here called **deposed**. A host's peers get resets from it, and so elect at once. It hears only silence, and so takes itself for the sequencer a little longer.

## The runs

They used `--hurry` and three hosts unless the table says otherwise, on three to five cores each of a crowded machine. So they say nothing of speed. In runs with millions of events, only a random sample of the answers was computed again.

| Run | Commit | Rig and faults | Answers checked | Verdict |
| --- | --- | --- | --- | --- |
| 1 | 5a4393db | Round: power cuts, kills, deposed | 853 | Held, once a mistake in the judge's code was mended |
| 2 | 5a4393db | Record: power cuts, kills | 6,078 | Held |
| 3 | 5a6e42ef | Record: from c1638c7, back, forward by kills, finalized, damage, power cuts | 12,630 | Held. No probe of another host failed during the upgrades |
| 4 | 5a6e42ef | Record: default timers, 9M events, power cuts, damage, kills | 4,134 of 20,466 | **Failed:** slow warming |
| 5 | 734586de | Record: seven hosts, TLS, coded blobs, zones lost, damage | 6,292 | Held |
| 6 | 734586de | Round: default timers, 22 faults | 2,797 | Held |
| 7 | f21e5fdc | As run 4, with 18M events | 1,895 of 28,324 | **Failed:** slow warming |
| 8 | f21e5fdc | The same, with only power cuts, to find the cause | 267 of 22,148 | **Failed:** slow warming |
| 9 | 242e1b4f | Record: partitions, a hung disk, a crowd, kills | 7,401 | Held |
| 10 | e0b611f7 | As run 3 | 35,047 | **Failed:** the common stall |
| 11 | e0b611f7 | Record: kills, pauses, a hung disk, a power cut | 28,383 | **Failed:** the common stall. One answer was misjudged |
| 12 | e0b611f7 | Round: power cuts, kills, flapping | 3,154 | **Failed:** the common stall |
| 13 | e0b611f7 | As run 7, with 12 faults | 1,245 of 25,459 | Answers held. One quota was misjudged |
| 14 | e0b611f7 | Record: 16 faults, mostly power cuts, and damaged and hung disks | 9,508 | Held |
| 15 | e0b611f7 | As run 5 | 5,694 | Held |
| 16 | e0b611f7 | Round: default timers, 15 faults | 2,942 | Held |
| 17 | e0b611f7 | Round: deposed, seven times | 1,915 | Held |

On e0b611f7, table views served 352 reads in run 14, which also checked 345 instalments and 1,842 notices. Run 16 resent 3,538 documents past the key window, and its repeated deletes took 219 events.

The project's own tests were run too:

| Test | Commit | Cores | Verdict |
| --- | --- | --- | --- |
| The brief's three scenarios, with `SHARDLOG_FULL=1` | 464cf84c | 7 | Passed: 1,389 collisions, answers from 8,192 shards, and 2,002,236 batches. The takeover skipped once to a later checkpoint, and so replayed 436,411 records |
| [300 processes](fault-checks.md#full-size-runs-from-f18f650-on) | 464cf84c | 7 | **Failed** `fresh`, `recovers` and `valid-run`. 5% of tries to write succeeded. All 12,569 answers were exact |
| The same, with that release's checker | c1638c7 | 7 | **Failed** the same three, also with 5%. Today's checker can't start that build |
| The same, with seed 781400 | e0b611f7 | 16 | **Failed** `recovers` after a pause, and `valid-run`, with 13%. All 10,035 answers were exact. It ended before its faults of disks |
| `--also=summaries --faults=kill,kill-all`, seed 781409 | e0b611f7 | 5 | **Failed** `fresh` five times. All 9,181 answers were exact |
| `TestPromisesOfSavedSlices` | e0b611f7 | 16 | **Failed** `fresh` once. All 13,624 answers were exact |
| Its flags again, to keep a record | e0b611f7 | 16 | Passed, so it showed no cause |
| The README's commands from a fresh clone, but for `go test ./...`, and `test/stored` | 483daa3a | 3 | Passed |

## What failed

- **Slow warming.** After a kill or a power cut, one query node was still building views 120 s later. Its stacks showed builds under way, and the other nodes served. [The manual](../../docs/internals/handover.md#starting-joining-and-draining) allows five minutes, and no run waited to see the end. It did not show in run 13, after fb78d2e2 had shortened a cold start's builds.
- **The common stall.** Three separate clusters saved no batch for 104 to 151 s at the same time, and one blob node said that its disk had not answered for 21 s. All resumed as the load of the 300 processes ended. Those shared their disk, which is the likely cause, but that was not proved. Runs 10 to 12 lost nothing, but are no evidence that an upgrade on e0b611f7 fails no call.
- **Freshness with summaries.** From about 20 s after the last kill, about half of all reads got 429 for too many queries at once, and some timed out. The checker asks for eight cores, and had five.
- **Freshness with saved slices.** One query node gave no whole answer within 5 s, about 50 s after the last fault began. The test's record was not kept, and the cause is not known.

Two more violations were the rig's mistakes. Nobody else has checked these two readings:

- In run 11 a partial answer lacked its home shard, and the judge then expected no derived fields. The answer went by the last acknowledged ones, as documented. The judge now demands that, and the same record passes it.
- In run 13 a third dataset passed a quota of two, on another node and within 70 ms of the second. [The manual](../../docs/operations/quotas.md) allows about a tenth of a second. The judge was left as it is.

## The scripts of earlier bugs

On 5a4393db, 214 of 218 held. Seventeen that touch later changes were run again on 242e1b4f, and held.

| Script | Result | Why |
| --- | --- | --- |
| S13 | **Failed,** also on 5a6e42ef. c1638c7 held | A real regression: a dropped dataset cost a shard about 1.1 KB, where it had cost 0.7 KB. After 270e1f14 the script holds |
| Q0, seed 796289054 | Failed, and alike on c1638c7 | Its model takes huge whole floats for integers. A copy that compares large results as floats failed too, on a product of one. A copy that follows the manual's bound of 2^128, and compares exactly, held with that seed and two others |
| REC1, REC2 | No verdict | Too few answers. [The adapted copies](unsure-outside-scripts.md) held |

## What was not reached

- Table views under the default timers, which need about 140,000 events a second. Only five instalments were checked under those timers.
- Accepted losses, wrong clocks, S3, and erasure from the disks, which only test/check looked at. No run of a rig had a full, old or emptied disk. The scripts have those.
- Named targets, `shardlog apply`, datasets' sizes, the page, Slack, PagerDuty and Alertmanager, rules in PromQL, remote write 2 and OTLP's metrics.
- On e0b611f7 itself: the three scenarios, the scripts of earlier bugs, the README's commands and `test/stored`.
