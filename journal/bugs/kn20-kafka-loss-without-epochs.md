# KN20: Kafka's loss of messages went unnoticed without epochs or topic ids

- Status: fixed
- Kind: lost data
- Found by: the project's own records
- Test: `TestFeed/restored`, `TestFeed/beneath` and `TestFeed/aborted` in test/kafka, in which neither the epoch nor the id changes
- Cost: none

## How it showed

If brokers lacked `OffsetForLeaderEpoch`, or a topic was made anew before Kafka 2.8, new messages below the saved offset were skipped.

## Cause

Only the brokers' word showed that a stream was the same.

## Fix

The last saved message shows it: see [OUT4](out4-restored-kafka-skipped.md).
