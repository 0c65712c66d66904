# NF1: An integer past 2^53 was not rounded where it met a double precision

- Status: fixed
- Kind: wrong answer
- Test: `TestAgainstPostgreSQL/integers_beside_floats` in test/reference
- Cost: one more call for each row where a float is compared with a field or is one of several alternatives. `float IN (SELECT an integer)` is tested row by row where a scan can't take it. New deletes are in SQL dialect 3.

## How it showed

For a `big` of 2^53 + 1, `coalesce(big, 0.5::float8) = 9007199254740992` and `big = big::float8` were false, and are true in PostgreSQL. So it was with `CASE`, `greatest`, `nullif`, `IN`, `UNION`, `VALUES`, `lag`,
joins and `big::float8 + 1`, in queries and in deletes, with no warning. `big % 2.5` rounded an integer that PostgreSQL does not.

## Cause

A whole float is kept as an integer, and integers are exact. The planner knew that the expression was a `double precision`, but nothing converted the integer.

## Fix

It is converted wherever the other side is declared a float (`internal/sql/floats.go`). Deletes of earlier dialects keep their meaning.

`coalesce(big, price)` of two fields still gives the exact integer. That is the contract's own rule: a value keeps its type, integers are exact over int64, and numbers compare by value.
