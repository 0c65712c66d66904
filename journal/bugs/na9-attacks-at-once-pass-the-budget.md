# NA9: Several attacks at once take a node somewhat past its memory budget

- Status: fixed
- Kind: crash
- Test: `TestAnIngestNodesBoundsAddUpToItsBudget` in internal/node, `TestStrangersGiveWayToALargeRequest` and `TestTheLargestBatchFitsBesideATenantsConnections` in internal/api, `TestAConvertedRequestStaysUnderTheCeiling` in internal/ingest/memory, `TestARequestAndItsBatchesShareANodesMemory` in internal/api/elastic. `TestHostileClients` in test/contract, for query nodes. `TestAQueryNodeKeepsItsBudgetUnderSeveralAttacks` in test/known measures their peak, without waves of connections
- Cost: When an ingest node is nearly full, idle connections and those without a token are closed after 250 ms, down to the newest 256, and a large request may wait that long for each buffer. Requests get 429 when all together have filled the node, so the costliest 64 MiB body is refused at 512 MiB for as long as about 800 others are in progress. A shipper's request that could never fit a node together with its batch gets 413, where it used to pass the budget. The batches of one `_bulk` are saved 4 MiB at a time. With a budget of 200 MiB to 1.25 GiB, other roles have up to 12% less heap

## How it showed

One ingest and one query node, with budgets of 512 MiB, on four cores of a machine whose load average was near 200. Hostile statements, PostgreSQL sessions, bodies of 50 to 64 MiB and waves of 2,500 HTTP/2 connections came together. In the last run the ingest node peaked at 489 MiB and the query node at 525. With more of the attacks aimed at ingest, it reached 725. No process exited, and all of another tenant's writes and queries succeeded.

## Cause

An ingest node let one request take all but an eighth of its budget, so that the largest body can be served, and let connections take a quarter besides. Garbage comes on top, since the runtime's limit is soft and the collector was short of processors.

## Fix

What had no bound at all was mended ([A4](a4-http2-replies-that-nobody-takes.md), [NA5](na5-shippers-requests-decode-uncounted.md), [NA7](na7-scrapes-at-once.md), [NA8](na8-broken-http2-connections-stay-in-memory.md)), which brought the combined attack down from 932 MiB.

An ingest node now also closes strangers' connections when requests need their memory. Three tenants sending bodies of 63 MiB, beside a flood of HTTP/2 connections, took it to 433 MiB, against 471 before, in one run each. Neither run passed the budget, so they don't show that the peak of 725 is gone.

The bounds now add up. One ceiling, which is the budget less 40 MiB for the process and 10 MiB for the 256 connections that always stay, is charged for batches of any size, for shippers' requests, for small JSON bodies,
and for the connection of each tenant's request. Whatever does not fit gets 429. Its last sixteenth is kept for tenants that hold little, and for parsing. Idle connections give way as strangers' do. The largest request is as it was.

One ingest node of 512 MiB, with the whole cluster and the attackers on three cores, for 40 s, one run each. Peaks are the kernel's, in MiB:

| Beside waves of 2,500 HTTP/2 connections | Before | After |
| --- | --: | --: |
| 64 MiB of `{}` again and again, and 2,600 slow requests of four tenants | 526 | 446 |
| Three tenants' bodies of 64 MiB, a fourth's `_bulk` of 48 MiB, and 2,200 slow requests | 450 | 433 |

Every write of a quiet tenant was saved. In the first attack the large body was saved once and got 429 48 times, where before it was saved 12 times. Bodies of 64 MiB were saved before and after each attack. The peak of 725 was not reproduced, even without the fix.

A shipper's request keeps its converted text while that is saved as a batch, and at first the batch was not made to pay for that, since one that fits each bound alone would have got 429 for ever.
Now the two count as one request (`Reservation.Beside`), so such a one gets 413, unless its key is saved already. Ingest reads large converted text where it lies, which saves a copy, so few that were served before are refused.
For a `_bulk` the 413 is the whole request's, so that the shipper can split it ([SK2](sk2-bulk-items-refused-for-a-nodes-memory.md)).

A `_bulk` of 63 MiB took a node of 256 MiB to 398 MiB. It now gets 413 there, at a peak of 212. At 512 MiB it is saved as before, at a peak of 401 against 433. Each is one run.

## The attacks together, measured again

One ingest and one query node, four shards, and budgets of 512 MiB. For 35 s, 9 to 14 tenants each ran one of the attacks in `test/check/hostile`, all at once, while waves of 2,500 HTTP/2 connections went to both nodes.
Every run had `built-strings`, `long-texts`, `costly-constants`, `composite-statements`, `many-views` and `slow-bodies`. The cluster shared its cores with the attackers. Each row is one run, with the kernel's peaks in MiB:

| Further attacks | Cores | Ingest | Query |
| --- | --- | --: | --: |
| `largest-bodies` twice, `costly-rows` | 4 | 412 | 469 |
| `built-strings-cancelled`, `costly-functions`, `decoded-text`, `costly-alerts`, and a second `long-texts` and `slow-bodies` | 4 | 402 | 492 |
| The same | 3, with `GOMAXPROCS=8` | 401 | 490 |
| The same | 4, beside up to three other busy clusters | 430 | 483 |
| The same | Likewise | 399 | 491 |
| `built-strings-cancelled`, `costly-functions`, `decoded-text`, `costly-rows`, and more of those that build or parse long texts | 1, with `GOMAXPROCS=4` | 405 | 467 |
| The same | 2, with `GOMAXPROCS=16` | 410 | 471 |

No node passed its budget or exited, and no other role passed 262 MiB.

## The query node

Its runtime's limit was nine tenths of its budget, which is 461 of 512 MiB. The tenth was meant for what the runtime does not count. But the binary has grown, and its pages alone came to 65 MiB in every node that was looked at. That adds up to 526 MiB, so a node could pass its budget with a collector that kept up perfectly. It mostly did not, because 32 MiB of its heap is ballast that is never touched. The run that peaked at 525 left no record of its pages, so this cause is likely, and not shown.

Every role now has the margin that ingest nodes had: a fifth of the budget up to 128 MiB, and at least a tenth. `TestHostileClients` adds each node's limit to its binary's pages, so it fails again if the binary outgrows that.

The peaks of the test in test/known, sampled ten times a second on a busy machine, in MiB. Each is one run:

| Cores | Before | After |
| --- | --: | --: |
| 5 | 501 | 446 |
| 5 | 508 | 478 |
| 2, with `GOMAXPROCS=8` | 490 | 475 |

## What the budget does not cover

The Go runtime's limit is soft, so garbage can pass it when the collector is short of processors: leave some room in a container's limit. Budgets under 128 MiB don't add up, and none under 512 MiB is promised.
