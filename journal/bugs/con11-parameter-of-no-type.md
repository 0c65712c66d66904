# CON11: asyncpg could not compare a field of two types with a parameter

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestPostgres/python` in test/postgres
- Cost: none

## How it showed

`status = $1` failed with "could not resolve query result and/or argument types".

## Cause

The parameter was described as type 0, which PostgreSQL never sends.

## Fix

It is described as `cstring`, and still acts as a quoted literal. `text` would suit asyncpg too, but pgx sends no number as that.
