# RG4: A lateral join reused its rows for an equal interval or JSON value

- Status: fixed
- Kind: wrong answer
- Test: `TestOnceWrong/RG4_equal_values` in test/reference
- Cost: none

## How it showed

`FROM (VALUES (interval '1 month'), ('30 days')) v (i), generate_series(…, i)` gave the first series twice. The other way round, `count(DISTINCT (i, j))` counted `1 day` and `24 hours`, or `1` and `1.0`, as two.

## Cause

A join's index was rebuilt only if the outer values were distinct, and equal values may still give other results. A row's key for `DISTINCT` was its text.

## Fix

The index goes by the exact values, as subqueries already did. A row's key is made from each column's canonical form.
