# SHP5: A rule's chart applied another column's `FILTER`

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures/investigate` in test/browser
- Cost: none

## How it showed

A rule on `avg(ms)` also counted errors with a `FILTER`. It fired with 1800.5, but its page charted the errors' average, 5, and Investigate opened only those.

## Cause

A statement's only `FILTER` narrowed the events, whichever aggregate had it.

## Fix

The aggregate that is drawn gives its own `FILTER`, or none. For a count, those of `HAVING` decide if it has any aggregate.
