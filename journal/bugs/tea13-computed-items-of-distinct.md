# TEA13: A computed number in SELECT DISTINCT was no label

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: the tests of grouping keys in internal/sql/inspect
- Cost: none
- Upgrade: A number that a rule's `SELECT DISTINCT` computes from fields is now a label, as the manual said, so such an alert resolves and fires once under its new labels. Use `GROUP BY` with an aggregate to keep it a value.

## How it showed

`SELECT DISTINCT status::int` made a rule unknown as soon as it had two rows.

## Cause

Only a bare column passed on that it was a key.

## Fix

An item that is computed from keys alone is a key. Constants, aggregates and window functions stay values.
