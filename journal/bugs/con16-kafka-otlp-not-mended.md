# CON16: `kafka` left out OTLP records that HTTP mends

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestMessagesBecomeEvents` in internal/kafka
- Cost: a copy of each OTLP message in JSON

## How it showed

Requests with a stray byte or half a surrogate pair gave 7 records over HTTP, and 5 from Kafka.

## Cause

The repair belonged to the HTTP handlers.

## Fix

It moved to package event, and both call it. JSON after a byte order mark or a line end is no longer taken for protobuf.
