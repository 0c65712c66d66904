# KN21: A tail left out events after a rollback

- Status: partly fixed: tails go on rightly, and alerts are as they were
- Kind: wrong answer
- Found by: the manual admitted it
- Test: `TestATailSaysThatTheClusterWentBackAndGivesAllThatFollows` in internal/export
- Cost: none

## How it showed

After a restore or an accepted loss, a tail skipped as many new events as had been lost, often with no warning.

## Cause

Its cursor counts rows, and that count goes back with the log.

## Fix

The cursor's positions already tell the history. Across two histories the tail goes by those alone, and warns.

## What is left

A tail that is also behind a trim may count too few `missed`, as its warning says. An alert's target may still get a change again, or miss an end.
