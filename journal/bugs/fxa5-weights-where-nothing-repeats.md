# FXA5: Weighted statements were refused though nothing repeated

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestWeightsAgainstPostgreSQL` in test/reference
- Cost: none

## How it showed

A count over a join to a side with `LIMIT 1` or `rn = 1` was refused, as were `approx_count_distinct` over a join and a scalar subquery with `rank()`. d33a325 answered them.

## Cause

The fixes of [KN9](kn9-joins-of-weights.md) and [SQL7](sql7-weights-in-subqueries.md) took every side that reads a weighted dataset to have repeats, and every window to need them.

## Fix

A side that `LIMIT 1` or one value of `row_number()` has cut carries no weight. A window asks for repeats only if they can change the rows that are kept. The bound must be a literal: a join to `rn = $1` or `rn <= 3` is still refused.
