# CON1: Binary numerics lost their decimal point

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestPostgres/formats` in test/postgres
- Cost: none
- Upgrade: Don't trust numbers with a fraction, or very long ones, that d33a325's PostgreSQL port sent in binary, as to asyncpg, pgx and JDBC's prepared statements. Run those queries again.

## How it showed

`avg(ms)` was 236666666666666667 for 23.67 through asyncpg and pgx.

## Cause

`encode` took every number but a float for an integer, and sent a decimal's bare coefficient. The comparisons with PostgreSQL go over HTTP, so they never saw it.

## Fix

The binary form is made from the text form, so the two have the same digits by construction.
