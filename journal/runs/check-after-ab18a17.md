# An independent check of the work since ab18a17

8 January 2027. Model-reviewed, by a model that wrote none of the product and judged it by its documents and binary. All ran on five cores of a very busy machine.
The clients other than `test/check` and `bench/standard` were written for this check, and are not kept.

**No event was lost, doubled or brought back, and no answer was wrong.** Two [promises](../../docs/promise-list.md) about priority broke.

## What broke

120 clients sent queries that had never been seen, against `concurrent_queries` of 8 and budgets of 512 MiB. Rules stayed known, and `"priority": "alert"` was answered within 60 ms.

| Row | On 06c10bd | On acc48f8 |
| --- | --- | --- |
| 161 | A repeating query got 429 in 25 of 39 tries. Queries that differed only in quoted digits passed for repeats. | Fixed: 0 of 75, and 2 of 70 beside heavier queries |
| 162 | Of 59 heavy queries that were admitted, 22 got 429 for memory only after a median of 17 s, and 2 got 504 at 20 s. | **Open,** but rarer: 1 of 66, after 16 s |

`bench/standard` at 70k events/s, with an incident and all query nodes killed (acc48f8), had no wrong answer. It missed alerts' p99 (180 ms), never showed all limits back between the two, and its uncollected blobs grew by 74% in 80 s. Its cores were shared.

## What held

| Check | Commits | Size |
| --- | --- | --- |
| `test/check`: `--also all` (seeds 101201, 104604), zones (101202), disks and mixed versions (102603), kills (105205) | 8c1b0d6, 332ac9b, 045a5e6, 84f23cb | 5 runs |
| Random repeating queries, computed again at their positions: mixed types, floats, percentiles, distinct counts, top Ns and text, through late and early events, deletes, retention, repartitioning, kills and pauses | 8c1b0d6, 06c10bd, 332ac9b, 045a5e6, 84f23cb | 9 runs of up to 11 minutes, 36,000 answers, at 128 MiB to 2 GiB |
| Two of those runs with the file system shut down unflushed, and every value read back | 06c10bd, 045a5e6 | 20 power cuts |
| 75 statements meant to mislead kept plans and views, against a new text with `result_cache: false`, through deletes and drops | 8c1b0d6, 332ac9b, 84f23cb | 37,650 pairs |
| Random patterns and searches, against ab18a17 | 332ac9b | 2,310 |
| OTLP, Loki, `_bulk`, JSON and Arrow in each compression, for three tenants, through kills; damaged gzip; every value read back | ab18a17 to 8c1b0d6 and to 045a5e6 | 398,000 events, 1,000 resends across the upgrade |
| Equal requests, bad records, racing sources, `send`, and blind replays after a restore and an accepted loss | 8c1b0d6, 045a5e6 | 40 assertions each time |
| Keys across outages of 50 to 150 s with a window of 20 s; notices, which came 15 s after the log went | 8c1b0d6 | 3 outages |
| Six hosts: four restarted with no failed try, zones given, and one lost; in the last two runs a slow host, and the zone removed | 8c1b0d6, 332ac9b, 045a5e6 | 3 runs |
| Rules that are due together have every batch acknowledged before their `now` | 332ac9b, 045a5e6 | 3,320 changes |

With one event of 53,599 hidden from it, the oracle rejected 26 answers. In the three largest runs the last `SELECT *` was 422, as too large, so values were not read back there.
At 25,000 offered events/s on 256 MiB, a quarter of the queries were refused or timed out. A first run of power cuts ended unjudged, when its own file system failed to come back.

**Not tried:** the slowing of surges, clock leaps, affinity in the Go client, uneven zones, five replicas, sessions and exports across SIGTERM, S3 and TLS.

## Promises that changed

Rows 144 to 170 are new. Row 111 gained an exception for ends owed to an Alertmanager, while erasing labels became the default. Rows 26 and 75 gained one for blocks that a loss gave up.
The manual now promises less than rows 89 and 97, which the list had not said. The announced changes to the contract have none of these four.

## Tests that got looser

| Test | How |
| --- | --- |
| `TestNoMixOfTypesBreaksAFunction` | A rename had spoiled `numeric(5,2)`. Restored. |
| `TestTheFlowGivesThePlainAnswerWhateverHappens`, `TestHeldSnapshotsAgreeWithTheFlowWhileNodesDie` | Both are new since ab18a17. Each then lost a seed, and the flow's fuzzers are shorter under `-race`. The dropped seeds pass. |
| `TestBatchesThatDoNotFitStarvedNodesAreRefusedToo` (K9), since renamed | Its nodes are no longer starved. |
| `TestStampsNeverFollowAMajorityThatStaysWrong` (K3, an expected failure) | Removed. Its successors test leaps of minutes, and that keys and retention survive longer ones. |
| `TestAShardThatIsDownKeepsNoBarUpInTheOthers` | Removed, and no successor was seen. |
| The judge of `test/check`, and the receiver of `test/alerts` | They pass any notice, so a false one from a healthy cluster is not noticed. |
| `sendBulk` in `test/check`, `bulkIndex` in `test/otel` | They take 409 for success on a first try too. |
| `checkRestored` in `test/backup` | It accepts `epoch_required` for any batch that the backup lacks, matching or not. |
| `test/differential` | It computes with floats only. `test/reference` has numerics, and got stricter. |
| The tests of spared blocks (NZ2), `TestNoEndIsKeptOfARuleThatErasesLabels`, RQ1's, and the checker's rare field names | They follow rules that promise less. |

`TestATryHeldUpOutsideTheClusterCountsOnce` (NT1) passes because its shard has no service meanwhile, as the new rule for keys allows. The other changes that were read are as strict, or follow the announced contract. Removed files were judged by their tests' names.

## How they were tightened

By another model, later that day. Each check but K9's was shown to fail under the bug in the last column.

| Test | Now | Bug |
| --- | --- | --- |
| K9's | Nodes wait behind the store for one processor, over 50 times as long as they run. In half of the orders of simultaneous steps, 117 to 157 of 400 batches time out, against a limit of 100. It tries 16 times, and is an expected failure again. | K9 |
| K3's | Stamps are right for ten minutes, and then follow the clocks and go no further. | Five minutes of doubt |
| The bar's | Back, and it found [DV2](../bugs/dv2-a-shard-that-was-down-kept-a-bar-up.md). | DV2 |
| The judge | A notice needs a recorded cause: a fault that ended at most 40 s before it, or a client that went unserved. | A notice at each evaluation |
| `test/alerts` | Before a test's fault a notice fails it, unless it came 2.5 s after its own time: only a starved machine keeps a log silent so long. | The same |
| `sendBulk`, `bulkIndex` | A 409 needs an earlier try. Half of the checker's bulk batches now have whole seconds, which one in thousands had. | 409 for each first try |
| `checkRestored` | A replay that matches a surviving delete must be refused, and no other unless a condition is erased. A new test erases none. | Refusing all; refusing none |
| `test/differential` | 50 more queries a seed compare numerics with DuckDB's decimals. | Numerics as floats, which the old queries pass |
| The flow's fuzzers | eab303af had given the seeds back. Under `-race` they still run a fifth of the rounds. | Not tried |

The tightened checker passed seed 130101 (kills, pauses and cuts, with `--also bulk`). Seed 131901, with every fault and `--also all` on 14 cores at a load average of 100 to 180, **failed** `fresh` once:
a minute after a lost host, a query node that was refusing queries with 429 gave no whole answer for 5 s. It was not run again. Its 52 faults gave no wrong answer and no notice, and 372 replies of 409 all had an earlier try.
