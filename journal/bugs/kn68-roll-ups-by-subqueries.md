# KN68: Roll-ups by an uncorrelated subquery differ from PostgreSQL 15

- Status: no bug: PostgreSQL 15 is wrong there. A second model has checked that on PostgreSQL
- Kind: wrong answer, suspected
- Found by: a model's generated comparison
- Test: `TestAgainstPostgreSQL/roll-ups_by_subqueries` in test/reference
- Cost: none

## How it showed

Two generated statements gave other rows. They were not kept, but `SELECT DISTINCT (SELECT max(id) FROM e) … GROUP BY ROLLUP (1)` has their form, and gives two rows for PostgreSQL's one.

## Cause

PostgreSQL 15 contradicts itself: with `ORDER BY 1 NULLS FIRST`, it returns that statement's NULL last. With the grouping behind `OFFSET 0`, it gives Shardlog's rows.

## Fix

None. The manual lists the difference.
