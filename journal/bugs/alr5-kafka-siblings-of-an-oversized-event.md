# ALR5: one oversized event in a Kafka message cost its good siblings

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestFeed/siblings` in test/kafka
- Cost: a message that is refused for its names takes a try for each of the first 16 events to blame, and one for up to 32 after that
- Format: `new_fields` in an error, which older clients ignore

## How it showed

An array with one event over `value_bytes` became a single cut event. The same held for an OTLP request.

## Cause

A refusal was traced to a message, and no further.

## Fix

Each event is checked against the limit that the refusal states. A message has one offset, so its events can't be tried apart. A refusal for names therefore lists up to 32 of the new ones. The events with most of those are kept as text, each in an event of its own, until the rest fit. Taking the longest was tried first, and took good ones.
