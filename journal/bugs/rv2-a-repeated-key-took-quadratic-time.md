# RV2: A rule that repeated a key's name took quadratic time and memory

- Status: fixed
- Kind: hang
- Test: `TestGroupingKeysReadAnOutputOnce` in internal/sql
- Cost: none

## How it showed

The fix of RR1 caused it, and no release had it. `PUT` of a 5 KB rule, `SELECT DISTINCT ON (x, x, …) coalesce(n, n, …) AS x`, took 4 s, where its query took 30 ms.
A statement may be about a hundred times as long, and neither a timeout nor a memory limit covers the search for keys.

## Cause

For each name in `GROUP BY` or `DISTINCT ON` that means an output, that output's expression was walked again. For `DISTINCT ON`, two encodings of it were kept each time.

## Fix

A bare name counts once in each list.
