# ALR1: one silent Kafka broker stalled the other brokers' partitions

- Status: fixed
- Kind: stall
- Found by: a model's outside test
- Test: `TestASilentBrokerHoldsUpOnlyItsOwnPartitions` in internal/kafka
- Cost: none

## How it showed

Messages of a healthy partition waited up to 110 s.

## Cause

Every 5 s each partition checks its offsets, by one shared call that waited 15 s for all brokers. The pause then counted as a break, so the next fetch was thrown away.

## Fix

Offsets are asked of each leader apart. A call that any broker can answer goes to another after half a second. The client that fetches still picks its own broker for metadata, so a partition that starts again may wait out one of its timeouts.
