# SQL6: A sum of intervals past 292 years was NULL

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAgainstPostgreSQL/long_totals` in test/reference
- Cost: none
- Upgrade: A sum of intervals past 292 years is now refused instead of NULL: write `sum(extract(epoch FROM …))`.

## How it showed

`HAVING sum(…) > interval '1000 days'` dropped just the largest group.

## Cause

An interval is 64 bits of nanoseconds, and a result out of range was NULL.

## Fix

The query is refused, and told to add up seconds, which is exact. A wider interval would change every value's layout.
