# CNX7: an export waited a day for a paused query node

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestAnExportLeavesAPausedNodeButNotABusyOne` in client
- Cost: a call of `/healthz` about every 4 s during an export that has several addresses

## How it showed

`shardlog export` still waited after 120 s, though it had a healthy node's address too.

## Cause

A try had 24 hours, and no limit on silence.

## Fix

The client probes the node while it waits, and goes to the next once a probe has had no answer for `TryTimeout`. A limit on the reply's own silence was rejected: an export reads all of its blocks before its first byte.
