# RG5: Six rare clauses were bound otherwise than in PostgreSQL

- Status: fixed
- Kind: wrong answer
- Test: `TestOnceWrong/RG5_clauses_and_names` in test/reference
- Cost: two of them are refused.

## How it showed

- `DISTINCT ON (a, b) … ORDER BY a FETCH FIRST 1 ROW WITH TIES` judged ties by `b` too.
- The alias in `USING (n) AS j` was ignored, so `j.n` was an unknown field, and NULL over HTTP.
- `USING` over a `date` and a `timestamptz` gave a `date`.
- In a subquery's `HAVING`, an alias came before an outer query's column of that name.
- In `WITH RECURSIVE`, a query that named a later one read the dataset of that name.
- `GROUPING` of an outer query's column was worked out in the subquery.

## Cause

Each was left out of the binder.

## Fix

The first four follow PostgreSQL. The last two are refused.
