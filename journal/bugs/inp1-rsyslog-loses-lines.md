# INP1: rsyslog lost lines while the ingest node restarted, and all lines in its default mode

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestRsyslog` in test/contract
- Cost: none

## How it showed

341 of 510 lines arrived across a restart. Without `bulkmode` none did, and rsyslog reported nothing.

## Cause

It ignores statuses, and takes any JSON without `items` for a verdict on the data.

## Fix

It retries only a transfer that fails. So a failure's reply is cut short, for a request with its headers. Single documents are still not taken, but it now keeps them and says so. If it batches lines anew after a try whose outcome was unknown, they count twice: that is KN8.
