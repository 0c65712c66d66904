# SHP4: an array of names that a percentile ordered or filtered vanished from its alert

- Status: fixed
- Kind: missed alert
- Found by: a model's outside test
- Test: `TestAnArrayOfPercentilesGivesValues` and `TestAnArrayWithNamesStaysALabel` in internal/alert
- Cost: none

## How it showed

`array_agg(host ORDER BY p DESC)` was neither label nor value, so nothing was sent when a second host turned slow. No release has the bug.

## Cause

[ALR6](alr6-array-of-percentiles-as-a-label.md)'s fix took any column that mentions a percentile for one, and kept only its numbers.

## Fix

Only what a column's value is made of counts: not an aggregate's `ORDER BY` or `FILTER`, a window, a `WHEN`, the key of `max_by` or a subquery's other clauses. And an array stays a label if it holds anything but numbers, times, intervals and NULLs.
