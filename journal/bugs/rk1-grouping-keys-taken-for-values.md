# RK1: A rule's numeric grouping key became a value when an outer query passed it on

- Status: fixed
- Kind: wrong answer
- Test: `TestGroupingKeysArePassedOnWhateverTheirNames` in internal/sql
- Cost: none
- Upgrade: an alert of a rule like those below gets the label that it lacked, and so resolves and fires again once.

## How it showed

By reading. In `SELECT * FROM (SELECT status::int, count(*) n FROM d GROUP BY 1) x WHERE n > 5`, `status` was a value and not a label. With one row, the alert for 500 passed for that for 503,
and no change was sent when one took the other's place. With two, the rule was `unknown`. The same held for a key with no name, one renamed by `FROM t x (a, b)`, and `SELECT DISTINCT ON (status) *`.
The other way round, `round(avg(ms))` beside the key `round(status)` became a label, so that its alert resolved and fired whenever it moved.

## Cause

Keys were passed from one query to the next by name alone, and only fields and calls of functions had one.

## Fix

An expression has the name that the query's answer gives it. A `*` over subqueries is replaced by their columns, so that keys go by their places.
For a `*` over a dataset, a function or a join with `USING`, see RP2.
