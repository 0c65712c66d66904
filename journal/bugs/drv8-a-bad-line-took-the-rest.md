# DRV8: A bad line in a Kafka message took the good events after it

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): the event after a line that is cut where a value is due is saved within that line's text
- Kind: lost data
- Found by: a model's outside test
- Test: `TestMessagesBecomeEvents` in internal/tools/kafka
- Cost: an object that begins a line amid text is now an event

## How it showed

After a line such as `NaN`, `panic: oops` or `{"x":"cut`, the rest of a message of NDJSON became one event of text.

## Cause

A part with no clear end took all that followed, and lines were not looked at.

## Fix

Reading starts afresh at each line that begins with an object, or an array of them, where JSON allows no value. So valid JSON is never cut. A line that is indented within an open `[`, or is followed by a comma or `]`, may be an element of a list that lacks a comma, and stays with the bad part.

## What is left

If a line is cut just where a value is due, the one event after it is saved within the bad line's text. No fix is possible: `{"x":`, a newline and `{"n":1}` are the bytes both of a cut line and a good event, and of one event that was cut after its nested object. Saving the object would invent an event in the second case.
