# CHK2: `sum` and `avg` rounded a field's integers past int64

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAgainstPostgreSQL/long_integers` in test/reference
- Cost: a kept sum with huge floats is more often made again after a delete

## How it showed

The sum of 10000000000000000000 and 2 was `1e+19`.

## Cause

Such an integer is stored as a float64, and one float made the sum a float.

## Fix

`Value.IsLongInteger` is the one rule for which floats are integers. Sums, moments and arithmetic all go by it.
