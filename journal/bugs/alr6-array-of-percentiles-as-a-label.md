# ALR6: an array of percentiles was a label, so a rule with `for` might never fire

- Status: fixed
- Kind: missed alert
- Found by: a model's outside test
- Test: `TestAnArrayOfPercentilesGivesValues` in internal/alert
- Cost: none
- Upgrade: an alert that has such a label resolves, and begins again without it

## How it showed

`percentile_cont(array[0.5, 0.99])` gave a new pending alert whenever a percentile moved.

## Cause

An answer's arrays are strings, and strings are labels.

## Fix

An array in a column that is made of a percentile gives a value for each number. Such columns are followed through subqueries by name, and by place through a `UNION` or a list of new names, as in `WITH t (a, b)`. Other arrays stay labels: `array_agg(DISTINCT status)` may be meant as one.
