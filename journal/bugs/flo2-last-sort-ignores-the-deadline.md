# FLO2: A percentile worked on for seconds after its timeout

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestALastSortEndsAtTheDeadline` in internal/engine
- Cost: a counter in each comparison

## How it showed

A timeout of 9 s got its answer after 19.

## Cause

Sorting decimals, other values or groups never looked at the deadline.

## Fix

Those sorts go through `agg.Sort`, which does.
