# NU3: On a slow machine the demo suggested a query that had no rows yet

- Status: fixed
- Kind: test
- Test: `TestTheDemoHasRecentEventsBeforeItSuggestsAQuery` in internal/cli
- Cost: none

## How it showed

`TestDemo` failed once under the race detector on an overloaded machine: the query for the last minute came back empty.

## Cause

The demo makes up 15 minutes of events, up to the moment at which it began, and then prints the query. If that takes over a minute, the last minute has no events until the next ones are saved. The empty answer was right.

## Fix

Before it prints the query, the demo catches up until its newest saved events are under 30 s old. `TestDemo` is unchanged.
