# A review of summaries, receipts and ticks

Model-reviewed, by a model that wrote none of these redesigns. It read the changes from 8f6d98be to 6f08c0dc, and looked only for lost, doubled or returning data, wrong answers, data that escapes erasure, and crashes.

## Found

| What | How it was confirmed | Now |
| --- | --- | --- |
| A slice that is made partly from summaries lost or doubled a block's rows ([POU1](../bugs/pou1-a-slice-loses-parts-of-a-block.md)) | In one process, 6,000 rows came to 1,547 | Fixed in e855fae6 |
| A repeated range query with `step()` had 0 at its last step, which was evaluated alone and so as an instant | On real processes | Fixed in 6f08c0dc |
| An inner query missed an outer query's object, with a warning ([DIA2](../bugs/dia2-members-of-an-event-as-json.md)) | On real processes | Fixed in 62fa5721 by the same model, so that change is unreviewed. A field that is only sometimes an object still warns in some `LATERAL` subqueries |

## Read and tried, with nothing found

- **Summaries:** their state in the shard, their planning, merging and correction, the tabulator, and the reader. 120 seeds of random queries over mixed types, extreme numbers, weights and deletes gave a scan's rows, warnings and errors.
  On seven hurried nodes, 6,465 queries were each put between two plain scans, under late events, deletes, retention, repartitioning and a kill of the compactor and of a query node. The two scans differed 11 times, and all other answers equalled theirs.
  An earlier run, with one scan, had 10 differences in 6,699. Each was at other positions and gone when asked again, as an expiry between the two would be.
- **Receipts and the log:** chunks, their index, shortened hashes, receipt files, the salvage's trailer, the turnstile and the pacing of calls. These were only read.
- **Tombstones and RSV1** were only read. `to_jsonb(t)` was also tried through about 20 more shapes of query.
- **The tick,** routes, the door and shared doubts about tokens were only read.
- **Samples:** repeats, merges, deletes and lists of labels. 2,760 range queries of 31 expressions were compared with `no-store`, under late samples, repeats, deletes and repartitioning. Only `step()` differed.

One suspicion was not reproduced in three tries. A view that began before its dataset had samples takes in their repeats, which a merge later drops. It might so keep a count once all the samples are deleted.

## Changed tests

| Change | As strict as before? |
| --- | --- |
| The lane `race-cluster` ([CI15](../bugs/ci15-a-crowded-lane.md)) | **No.** It has the same tests, limits and seeds. But a cluster has 0.62 cores in place of 0.33, after a timeout that was not reproduced |
| `TestProducersOnTimersShareBlocks` | **No** for the wait, which may be 250 ms in place of 150, as the tick intends. It allows half as many blocks |
| `TestOnlyAShardsReadersPollItAndLessOftenWhenThatFails` | Yes, for the new rate. The exact count after a change of members is checked a minute later |
| Six tests of the removed probe and flush times | Three have counterparts with the same bounds. The others pinned code that is gone, and tests of the tick take their place |
| `TestAnAppendInABurstWaitsBrieflyAndHoldsNoOtherCallUp` | Yes. It is still exact, for a wait of up to 25 ms in place of 1 |
| The expected failures KN8 and DIA2 | Stricter, since they must now pass |
| Keys cut to 128 bytes in the simulation of marks | Yes. Its earlier shipments have at most six events, so their keys are the same |
| The checker's runs and planted bugs, and `TestAnIngestNodesBoundsAddUpToItsBudget` | Yes. They only gain features, bugs or load |
| The others | Yes. They follow renamed or moved code |

## Not reached

No restore, accepted loss, salvage, upgrade or erasure from disk was run. Nor was an overload, or a cluster with default timers or with replicas. The learning of tables, the coding of samples, OTLP's translation, rules in PromQL and the page were not read.
