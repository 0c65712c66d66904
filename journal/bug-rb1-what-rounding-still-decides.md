# RB1: Rounding can still decide a query whose quotients are aggregated or pass through a subquery

- Status: partly fixed
- Kind: wrong answer
- Test: `TestWhatRoundingStillDecides` and `TestWhatRoundingStillDecidesAboveDistinct` (expected to fail) in internal/relational; for the part that is fixed, `TestAgainstPostgreSQL/ties_of_floats_and_of_integers` in test/reference
- Cost: a `sum` or an `avg` of quotients that is compared or computed with has a second one beside it, which about doubles its scan.
- Known issue: A quotient or a decimal is a float64 once it enters an aggregate, a key or a subquery's column. A query can then differ from PostgreSQL without being refused in three cases. (1) The aggregate itself cancels: `sum(n / 10.0)` of 1, 2 and -3 is 2.8e-17 and not 0, which can decide a comparison above a subquery, a join or a window (in a plain `SELECT` or `HAVING` it is refused), and `stddev(ns / 1e6)` of close times has few right digits. (2) Numbers that agree in about 15 digits, as `ns * 0.000001` does for times a nanosecond apart, count as equal. (3) A recurring decimal goes through further arithmetic, and is then grouped or ranked by, or ties only in PostgreSQL's 16th to 20th digit. Also, `price * 1.5` out of a subquery with both `DISTINCT` and `OFFSET` is taken for a decimal at an exact tie, unless it is cast to `float8`. Aggregate the integers and divide last, and round keys with `round(x, 6)`. Deletes are not affected.

## How it shows

These are what the fix of [NF2](bug-nf2-digits-lost-in-queries.md) leaves. With `n / 3.0` among its numbers, the generator of `TestAgainstPostgreSQL/compositions` meets the third in about one statement in a thousand. It makes none of the first two. A fourth case was [RM1](bug-rm1-floats-taken-for-decimals.md).

## Cause

An aggregate keeps one float64 and no bound on its error, and a key has no neighbour to be checked against.

## What was considered

- A second aggregate, the total of the terms below zero, bounds the error of a total that cancels. A scan has it wherever its own results check that total or compute with it (`cancelledTotal`). A total that leaves its scan would need that bound beside it in every row, which was not built.
- Refusing every tie between numbers with unknown digits would close the second and the third, and would refuse `x = max(x)` and `ORDER BY` a ratio.
- A kind of value for exact fractions would close the first three. It changes keys, partial results and saved views.
