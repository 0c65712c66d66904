# ALR4: under a small `value_bytes`, one long Kafka message stopped its partition

- Status: fixed
- Kind: stall
- Found by: a model's outside test
- Test: `TestFeed/small` in test/kafka
- Cost: none

## How it showed

With a limit of 100, nothing after a message of 300 bytes was saved.

## Cause

Only the body of the event that stands for the message was cut. Its reason has 118 bytes.

## Fix

The limit is read from the refusal, and every string of that event is cut to it.
