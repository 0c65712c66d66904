# ALR5: one oversized event in a Kafka message cost its good siblings

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestFeed/siblings` in test/kafka
- Cost: a message of n events that is refused for its names takes up to log n more tries

## How it showed

An array with one event over `value_bytes` became a single cut event. The same held for an OTLP request.

## Cause

A refusal was traced to a message, and no further.

## Fix

Each event is checked against the limit that the refusal states. A message has one offset, so its events can't be tried apart, and a refusal for names does not say who is to blame. There the longest 1, 2, 4… events are kept as text, each in an event of its own, until the rest fit. That may take in good ones.
