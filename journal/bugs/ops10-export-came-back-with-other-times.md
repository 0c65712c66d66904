# OPS10: An export came back with other times

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestATimeBefore2000StaysTheTime` in internal/eventfile
- Cost: in that last case, a field comes back under a longer name

## How it showed

Events from the 1990s with a field `Timestamp` of 2026 came back dated 2026.

## Cause

`send` chose the time anew, among names of any case. And a node prefers a recent `timestamp` to a `time` before 2000, whatever `send` has chosen, so `--time-field` was overruled too.

## Fix

A `time` that is written as a date gives way only to fields that a node would take, and in an export to none. The API has no way to say that an early time is meant, so there a rival is saved as `shardlog.timestamp` or `shardlog.@timestamp`, with a warning.
