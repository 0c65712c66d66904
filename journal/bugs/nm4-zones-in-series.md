# NM4: A series and a union could depend on a JDBC session's zone without being refused

- Status: fixed
- Kind: wrong answer
- Test: `TestPostgres/session_zone` in test/postgres
- Cost: outside UTC, a `date` or `timestamp` can't share a column of a `UNION` or `VALUES` with a field.

## How it showed

In Europe/Oslo, `generate_series(timestamp '2027-03-27', time, '1 hour')` had a row less than in PostgreSQL. A `UNION` of a field of times with a `date` took the date in UTC.

## Cause

The fix of E9 notes where an expression mixes a local time with a `timestamptz`. A series compares its bounds outside any expression, and a field was not counted as a `timestamptz`.

## Fix

Both are noted, and so refused.

`started > '2027-03-27'` is still allowed, and does not depend on the zone: by the contract, a field's string and a quoted literal compare as strings.
