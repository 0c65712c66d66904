# SQL7: Weights stopped at a subquery with LIMIT or OFFSET

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestWeightsAgainstPostgreSQL` in test/reference
- Cost: such a subquery reads each distinct row, where a scan kept only the first few
- Upgrade: Under an aggregate, `LIMIT` and `OFFSET` in a subquery now count by weights, as they did in `FROM`.

## How it showed

A median found by `OFFSET (SELECT div(count(*), 2) …)` lay past the end, since the count was weighted and the rows were not.

## Cause

Every subquery in an expression was taken to list events.

## Fix

A subquery inherits how its rows are used. If they decide an aggregate, its `LIMIT`, `OFFSET` and windows count by weights. So does any query that is cut by a weighted count.
