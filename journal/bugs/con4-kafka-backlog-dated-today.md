# CON4: `kafka` dated a backlog's events today if their time was null

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestMessagesBecomeEvents` in internal/kafka
- Cost: none

## How it showed

Messages from three days ago with `"time": null`, or a `timestamp` that is no time, got the time of arrival.

## Cause

The feeder went by the names of an event's members, and the parser by their values.

## Fix

The feeder already runs each event through the nodes' parser. It now asks that whether the event has a time.
