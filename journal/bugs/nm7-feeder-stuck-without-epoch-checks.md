# NM7: `kafka` never resumed from a broker that can't check leader epochs

- Status: fixed
- Kind: hang
- Test: `TestFeed` in test/kafka
- Cost: one small request every 5 s

## How it showed

Against librdkafka 2.0.2's mock broker. Once a partition had moved, or its feeder had restarted, it warned `broker is too old` for ever. Nothing was lost or doubled.

## Cause

That broker gives messages epochs, but lacks `OffsetForLeaderEpoch`. The feeder saved an epoch, and always resumed by it.

## Fix

It resumes by the offset alone if the broker says that it lacks the request.
