# KN40: `kafka` exited if either side was out at its start

- Status: fixed
- Kind: broken promise
- Found by: the project's own records
- Test: `TestFeed/outage` in test/kafka
- Cost: a wrong address gets warnings, and no exit
- Upgrade: `kafka` no longer exits if Kafka or the cluster can't be reached at its start: it warns and waits.

## How it showed

Half a minute of stolen processors failed two tests.

## Cause

The first calls were not retried.

## Fix

They are, with a warning each time, for whatever is an outage. An untrusted certificate, an unknown topic and a broker that hangs up, as on a wrong password, still end it.
