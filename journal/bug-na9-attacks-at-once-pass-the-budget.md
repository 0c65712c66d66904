# NA9: Several attacks at once take a node somewhat past its memory budget

- Status: partly fixed
- Kind: crash
- Test: `TestAnIngestNodesBoundsAddUpToItsBudget` in internal/node, `TestStrangersGiveWayToALargeRequest` and `TestTheLargestBatchFitsBesideATenantsConnections` in internal/api; `TestAConvertedRequestStaysUnderTheCeiling` in internal/ingest/memory is expected to fail
- Cost: When an ingest node is nearly full, idle connections and those without a token are closed after 250 ms, down to the newest 256, and a large request may wait that long for each buffer. Requests get 429 when all together have filled the node, so the costliest 64 MiB body is refused at 512 MiB for as long as about 800 others are in progress
- Known issue: The memory budget is not a hard limit. A shipper's request (OTLP, Loki, Elasticsearch) of tens of MiB can take an ingest node past it by what its conversion holds, and garbage comes on top when the collector is short of processors. Under attack a node has reached one and a half times `--memory` for a moment, though not since the last fix, so leave that much room in a container's limit.

## How it showed

One ingest and one query node, with budgets of 512 MiB, on four cores of a machine whose load average was near 200. Hostile statements, PostgreSQL sessions, bodies of 50 to 64 MiB and waves of 2,500 HTTP/2 connections came together. In the last run the ingest node peaked at 489 MiB and the query node at 525. With more of the attacks aimed at ingest, it reached 725. No process exited, and all of another tenant's writes and queries succeeded.

## Cause

An ingest node let one request take all but an eighth of its budget, so that the largest body can be served, and let connections take a quarter besides. Garbage comes on top, since the runtime's limit is soft and the collector was short of processors.

## Fix

What had no bound at all was mended ([A4](bug-a4-http2-replies-that-nobody-takes.md), [NA5](bug-na5-shippers-requests-decode-uncounted.md), [NA7](bug-na7-scrapes-at-once.md), [NA8](bug-na8-broken-http2-connections-stay-in-memory.md)), which brought the combined attack down from 932 MiB.

An ingest node now also closes strangers' connections when requests need their memory. Three tenants sending bodies of 63 MiB, beside a flood of HTTP/2 connections, took it to 433 MiB, against 471 before, in one run each. Neither run passed the budget, so they don't show that the peak of 725 is gone.

The bounds now add up. One ceiling, which is the budget less 40 MiB for the process and 10 MiB for the 256 connections that always stay, is charged for batches of any size, for shippers' requests, for small JSON bodies,
and for the connection of each tenant's request. Whatever does not fit gets 429. Its last sixteenth is kept for tenants that hold little, and for parsing. Idle connections give way as strangers' do. The largest request is as it was.

One ingest node of 512 MiB, with the whole cluster and the attackers on three cores, for 40 s, one run each. Peaks are the kernel's, in MiB:

| Beside waves of 2,500 HTTP/2 connections | Before | After |
| --- | --: | --: |
| 64 MiB of `{}` again and again, and 2,600 slow requests of four tenants | 526 | 446 |
| Three tenants' bodies of 64 MiB, a fourth's `_bulk` of 48 MiB, and 2,200 slow requests | 450 | 433 |

Every write of a quiet tenant was saved. In the first attack the large body was saved once and got 429 48 times, where before it was saved 12 times. Bodies of 64 MiB were saved before and after each attack. The peak of 725 was not reproduced, even without the fix.

## What is left

A shipper's request keeps its converted text while that is saved as a batch. If both counted against each other, one that fits each bound alone would get 429 for ever. So while no other tenant holds much, the batch is not made to pay for what conversions hold, as the expected failure shows.
Nothing bounds garbage when the collector is short of processors. Budgets under 128 MiB still don't add up. The query node, which reached 525, is unchanged.
