# SHP9: asyncpg got numbers and booleans as strings, and couldn't prepare `tags && $1`

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestPostgres/types_told_ahead` in test/postgres
- Cost: a statement that returns an uncast element of an event's own array is also run when a driver prepares it.
- Upgrade: With parameters, a number or boolean such as `unnest(sizes)` or `sizes[1]` needs a cast if the driver asks ahead. Such a driver is now told `jsonb` for `$1::jsonb`, so give npm's `postgres` the value and not its JSON text.

## How it showed

A column that was united with a bare `NULL` came as `'200'` or `'false'`, as did `unnest` of an `array_agg`. `tags && $1` and `tags @> $1` were refused with "'second' is not an array".

## Cause

Ahead of the run, a bare `NULL` counted as a type of its own, so its column was mixed. An array's element had no type. Nor had a parameter beside an operator of arrays or JSON, which was then planned with a sample string.

## Fix

A bare `NULL` takes the type of the rest of its column. An element has the type of what its array is built from, or else follows [CON12](con12-arrays-and-intervals-in-text.md)'s rule for an event's own array. A parameter beside an array, a field of arrays or JSON is told that type, and JSON text is still accepted for it.
