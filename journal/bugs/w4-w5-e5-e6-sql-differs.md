# W4, W5, E5, E6, Q8: SQL gave other rows than PostgreSQL, also in deletes

- Status: fixed
- Kind: wrong answer
- Test: `TestAgainstPostgreSQL` (conditions, known cases, generated deletes) in test/reference, `TestPostgres/dates_as_parameters` in test/postgres, `TestStoredDeletesKeepTheirMeaning` in internal/sql
- Cost: A new SQL dialect. Some statements that ran with a warning are 400. Saved slices are made again, since fingerprints now hold the dialect. `coalesce(field, '0')` asks every shard for the field's type, and `round(avg(x))` has a second aggregate.
- Upgrade: Check alert rules and dashboards: `x / 100` in `GROUP BY` or `=`, `avg(x)::text`, `char(n)` and the others under "Refused where the rows could differ" in docs/sql.md are now 400.

## How it showed

Version 0.1.0 had mended W4 and most of W5, E5 and E6. These were left: `status / 100 = 4` counted 0 with a warning; a string cast to `date` was first moved to UTC; a parameter beside a date kept its offset;
`9007199254740993.0` selected and deleted another id; `ILIKE 'MIKE'` matched `mıke`; `coalesce(n, '0')` gave a string; an interval of exactly a month fell on the wrong side of a bound; `'5:30.5'` was in hours;
equal intervals made two groups (Q8); `SELECT host AS service … GROUP BY host, service` merged groups without even a warning. About 55 more differences only warned, and in a delete not even that.

## Cause

Stored deletes fix what each expression means, so 0.1.0 turned what it could not change into warnings. Alerts and Grafana show none.

## Fix

Dialect 2. Deletes that are in a log keep dialect 0 or 1, and the table that pins them has a row for each change.

- Right rows now: the cases above. A quoted literal takes a field's known type, which the coordinator looks up once, and a delete's record keeps among its resolved names. Groups go by a canonical interval or JSON value, and show the least.
  A half is rounded to even if the field had fractions, and otherwise away from zero.
- Refused: a quotient by an integer literal that is grouped by or tested for equality, an alias in `GROUP BY` that PostgreSQL would take for a field, and each former warning whose rows could be wrong. A query is refused when a value meets one, and a delete when one could. docs/sql.md lists them.
- Still warnings: what follows from the contract (an array is its JSON text, two strings compare as strings, `3` and `3.0` are one number), and the last digits of a number that is only returned.

What is left is [NE1](ne1-decimals-in-deletes.md).
