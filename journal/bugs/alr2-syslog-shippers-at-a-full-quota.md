# ALR2: at a full quota, rsyslog and syslog-ng dropped every line in silence

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestShippersThatIgnoreItemsWaitOutAFullQuota` in test/contract, `TestALineThatItsSenderWouldDropUnnoticedIsKeptAsText` in internal/api/elastic
- Cost: while one index is refused, such a shipper's later lines for other indexes wait too
- Upgrade: A line from rsyslog or syslog-ng that is refused for its contents now leaves an event with `shardlog.error` and `body`.

## How it showed

571 of 1,976 lines were saved across 15 s at `stored_bytes`.

## Cause

The quota refused each item inside a 200. Neither shipper reads the items. The fix of INP1 covered only failures of a whole request.

## Fix

For these two, a quota's refusal of a whole batch is a failure that may pass: nothing is settled, and the request is 503. Other clients still get 422 for each item, as released.

A line that is refused for itself stays an item's error. Failing its request would hold up every later line, or have its saved neighbours sent again. So its text is saved in a stand-in, as for Kafka, in a batch with a key of its own.
