# RG2: Grouping sets took a subquery's column for any equal expression

- Status: fixed
- Kind: wrong answer
- Test: `TestOnceWrong/RG2_grouping_sets` in test/reference
- Cost: none

## How it showed

`SELECT coalesce(x, 0), count(*) FROM (SELECT 1 AS x FROM e) t GROUP BY ROLLUP (x)` had 1 in its total's row. Two columns with one expression were one key, so `ROLLUP (x, y)` had the wrong NULLs.

## Cause

A subquery that only projects is merged into its user, and its columns become their expressions. Keys are matched by their text. That is harmless until a grouping set makes one of them NULL.

## Fix

Under grouping sets, `keepApart` gives each such column a node of its own, which `canonical` tells from all others. The subquery is still merged, so scans are as before.
