# NM6: Grouping sets had other keys than in PostgreSQL

- Status: fixed
- Kind: wrong answer
- Test: `TestOwnRules` in test/composite
- Cost: those forms are refused, also where their rows happened to be right
- Upgrade: write the key once, and group by its alias.

## How it showed

In a model's comparison of random statements with PostgreSQL 15. `SELECT (SELECT …) … GROUP BY ROLLUP ((SELECT …))` had the subquery's value in the row of totals, and not NULL.
`SELECT a, a … GROUP BY ROLLUP (1, 2)` had no rows with only the second column NULL.

## Cause

Keys are matched by their bound expressions, in which each subquery is a variable of its own. PostgreSQL matches equal subqueries, and keeps apart equal columns that are named by their places.

## Fix

Both are refused. Subqueries count as equal if they name the same tables and functions, since their texts may differ in qualifiers and still be equal to PostgreSQL. So sharing one variable between equal texts would not have been enough.
