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

Offsets are asked of each leader apart. A call that any broker can answer goes to another after half a second.

That alone left a wait of 109 s: the client that fetches picks its own broker for metadata, and a dump showed it waiting there. So it is now refused new connections to a broker that the asking client finds silent. It may still wait out a timeout on a connection that it has, and so may the group's client when it joins.
