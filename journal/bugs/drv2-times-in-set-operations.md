# DRV2: A set operation did not read a field's strings as times

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAgainstPostgreSQL/times_in_set_operations` in test/reference
- Cost: a value that is no time, in one column with a time, is now NULL with a warning, as in `CASE`. Cast the time to `text` to mix them

## How it showed

`SELECT time … UNION ALL SELECT ended_at …` sorted all ends before all starts. `EXCEPT` and `INTERSECT` of the two never matched. `VALUES` had the same fault.

## Cause

Only quoted literals took the type of the rest of their column, so the column held both times and strings.

## Fix

Fields and strings in a column with a time are read as `coalesce` reads them. Beside a `date` or a `timestamp` they are cast, so that a bare date counts.
