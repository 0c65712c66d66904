# RP4: One event with a field named "" made a `*` fail

- Status: fixed
- Kind: wrong answer
- Test: `TestAStarReadsFieldsThatSQLCannotName` in test/alerts, `TestAScanCanNameAnyField` in internal/sql
- Cost: none

## How it showed

After `{"": 1}`, `SELECT DISTINCT ON (k) * FROM d` was 400, and a rule with that query `unknown`. So was any `*` that the relational layer expands. A name with a NUL did the same.

## Cause

That layer sends its scans down as SQL, with each field by name, and no identifier is empty or holds a NUL.

## Fix

A scan writes such a name in hexadecimal, as `t.x'6100'`. That was a syntax error, so no statement changes its meaning. A delete's condition still refuses it.
