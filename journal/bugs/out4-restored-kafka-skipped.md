# OUT4: After Kafka was restored from a copy, `kafka` skipped messages in silence

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestFeed/restored`, `TestFeed/beneath` and `TestFeed/aborted` in test/kafka
- Cost: a message is read twice at each start of a partition, all partitions start again after a failed fetch, and one more connection to each broker
- Upgrade: `kafka` notices a restored Kafka in a partition once it has saved one more message of it.
- Format: a fourth word in the metadata of `kafka/NAME/PARTITION`. It is opaque to nodes, and the feeder of d33a325 passes over it, so it is written at once

## How it showed

Kafka's disks went back from 200 messages to 100, and took 150 new ones. The feeder saved 50 of those.

## Cause

It relied on `OffsetForLeaderEpoch`. For an epoch that a broker never had, franz-go keeps the offset and reports nothing. Nor would epochs show a restored log that has reached the same one again.

## Fix

A partition's source keeps a fingerprint of its last message. Reading begins at that message, and stops if it differs, or is missing from a topic that is not compacted. A running feeder would have been carried over a restore by its client's retries, so it begins again after any failed fetch or long silence. Where retention or compaction has taken the message, only an epoch that went back shows the loss.
