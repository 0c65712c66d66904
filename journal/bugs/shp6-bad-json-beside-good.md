# SHP6: some bad events in a Kafka message cost their good siblings

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestMessagesBecomeEvents` in internal/kafka
- Cost: none

## How it showed

A `null`, a `NaN` or half a surrogate pair made a whole message one event of text.

## Cause

A decoder cut the message into events, and its failure threw away those before it.

## Fix

The message is cut by its brackets and quotes, and each part is judged alone. A part with no clear end takes all that follows, since an object in there may be only a value. A line of text that has an object in it stays text.
