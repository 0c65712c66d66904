# FXA2: Weights repeated the rows of subqueries that only list

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestWeightsAgainstPostgreSQL` in test/reference
- Cost: none

## How it showed

`ARRAY(SELECT id … LIMIT 3)` in a grouped query's select list gave `{12,12,12}` for `{12,9,6}`. A `GROUP BY` with no aggregate lost groups that `DISTINCT` kept. No release had either.

## Cause

[SQL7's fix](sql7-weights-in-subqueries.md) took every subquery of a grouped query to decide an aggregate.

## Fix

What comes after a query's aggregates, such as its select list and `HAVING`, is used as the query's own rows are. A grouping with no aggregate, or with only lists, is treated as `DISTINCT` is.
