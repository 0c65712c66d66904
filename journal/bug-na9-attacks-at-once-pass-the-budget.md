# NA9: Several attacks at once take a node somewhat past its memory budget

- Status: partly fixed
- Kind: crash
- Test: `TestStrangersGiveWayToALargeRequest` in internal/api, and `TestTheLargestBatchFitsBesideATenantsConnections` in internal/node, expected to fail
- Cost: When an ingest node is nearly full, connections without a token are closed after 250 ms, down to the newest 256, and a large request may wait that long for each buffer
- Known issue: Bodies near 64 MiB together with thousands of hostile connections can take a node to about one and a half times `--memory` for a moment, so leave that much room in a container's limit.

## How it showed

One ingest and one query node, with budgets of 512 MiB, on four cores of a machine whose load average was near 200. Hostile statements, PostgreSQL sessions, bodies of 50 to 64 MiB and waves of 2,500 HTTP/2 connections came together. In the last run the ingest node peaked at 489 MiB and the query node at 525. With more of the attacks aimed at ingest, it reached 725. No process exited, and all of another tenant's writes and queries succeeded.

## Cause

An ingest node lets one request take all but an eighth of its budget, so that the largest body can be served, and lets connections take a quarter besides. Garbage comes on top, since the runtime's limit is soft and the collector was short of processors. The test shows the first part, by adding up the bounds.

## Fix

What had no bound at all was mended ([A4](bug-a4-http2-replies-that-nobody-takes.md), [NA5](bug-na5-shippers-requests-decode-uncounted.md), [NA7](bug-na7-scrapes-at-once.md), [NA8](bug-na8-broken-http2-connections-stay-in-memory.md)), which brought the combined attack down from 932 MiB.

An ingest node now also closes strangers' connections when requests need their memory. Three tenants sending bodies of 63 MiB, beside a flood of HTTP/2 connections, took it to 433 MiB, against 471 before, in one run each. Neither run passed the budget, so they don't show that the peak of 725 is gone.

Connections with a tenant's request in progress are not closed, and nothing bounds garbage when the collector is short of processors. Lowering the largest request would refuse bodies that the API allows.
