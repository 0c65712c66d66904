# NA9: Several attacks at once take a node somewhat past its memory budget

- Status: open
- Kind: crash
- Test: `TestTheLargestBatchFitsBesideAllConnections` in internal/node, expected to fail
- Cost: none
- Known issue: Bodies near 64 MiB together with thousands of hostile connections can take a node to about one and a half times `--memory` for a moment, so leave that much room in a container's limit.

## How it showed

One ingest and one query node, with budgets of 512 MiB, on four cores of a machine whose load average was near 200. Hostile statements, PostgreSQL sessions, bodies of 50 to 64 MiB and waves of 2,500 HTTP/2 connections came together. In the last run the ingest node peaked at 489 MiB and the query node at 525. With more of the attacks aimed at ingest, it reached 725. No process exited, and all of another tenant's writes and queries succeeded.

## Cause

An ingest node lets one request take all but an eighth of its budget, so that the largest body can be served, and lets connections take a quarter besides. Garbage comes on top, since the runtime's limit is soft and the collector was short of processors. The test shows the first part, by adding up the bounds.

## Fix

What had no bound at all was mended ([A4](bug-a4-http2-replies-that-nobody-takes.md), [NA5](bug-na5-shippers-requests-decode-uncounted.md), [NA7](bug-na7-scrapes-at-once.md), [NA8](bug-na8-broken-http2-connections-stay-in-memory.md)), which brought the combined attack down from 932 MiB. The rest was not tried, for lack of time. Lowering the largest request would refuse bodies that the API allows. Connections would have to count against the same ceiling, and be shed when a large request needs the room.
