# OUT9: `kafka` never read a tiered topic of Kafka 3.6 or 3.7

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestFeed/slow` in test/kafka
- Cost: a slow tier stalls the feed for some tens of seconds in every five minutes

## How it showed

Against a broker that needed 300 ms for a read, nothing was saved, with no warning.

## Cause

Those versions cancel a remote read when the fetch's wait ends, and that was always 100 ms.

## Fix

A partition that has committed messages and gets none for ten seconds warns, and the wait grows fivefold, up to 10 s. A long wait slows backlogs, so it goes back after five minutes.
