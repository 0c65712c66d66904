# SHP3: an array of `approx_percentile` was a label, so a rule with `for` might never fire

- Status: fixed
- Kind: missed alert
- Found by: a model's outside test
- Test: `TestAnArrayOfPercentilesGivesValues` in internal/alert
- Cost: none
- Upgrade: as for [ALR6](alr6-array-of-percentiles-as-a-label.md)

## How it showed

`array[approx_percentile(ms, 0.5), approx_percentile(ms, 0.99)]` began a new pending alert whenever one moved.

## Cause

ALR6's fix knew only `percentile_cont` and `percentile_disc`.

## Fix

`approx_percentile` and `median` count too. The find's other half, a `UNION`'s later side, had been fixed under ALR6.
