# SHP11: the only good record of a long OTLP message in Kafka became text

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestTheOnlyGoodRecordOfALongMessageIsSaved` in internal/kafka
- Cost: none

## How it showed

A message over `value_bytes` with one good record and one bad became one cut event.

## Cause

The event that stands for left-out records was not counted, so the message seemed to have only one.

## Fix

It is counted.
