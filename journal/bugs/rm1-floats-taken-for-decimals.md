# RM1: Aggregates of floats were taken for exact decimals

- Status: fixed
- Kind: wrong answer
- Test: `TestAgainstPostgreSQL/ties_of_floats_and_of_integers` in test/reference
- Cost: a scan whose `avg(x)` or `sum(x * 1.5)` goes into further arithmetic has one more aggregate for each field in it, which reads only columns of floats. It no longer shares a cache or a view with the same scan without that arithmetic. A statement with such a subquery or window is planned twice on each run if the field has fractions.

## How it showed

The fix of [NF2](nf2-digits-lost-in-queries.md) caused it, and no release had it. With `cpu` 0.57, `avg(cpu) * 100 >= 57` was true, where PostgreSQL has 56.99999999999999 and false.
`HAVING sum(price * 1.1) > 1.65` was refused at a tie. Of 3,495 statements at ties of floats that agreed with PostgreSQL before that fix, 307 differed and 106 were refused.

## Cause

`avg(x)` is a `numeric` for an integer column and `double precision` for a column of floats. Above the aggregate its value does not tell which, and it was always taken for a `numeric`.

## Fix

The scan says which (`internal/sql/doubles.go`). Wherever such a number is computed with all digits or checked, the plan gains `max(fraction_mark(field))` for each field that gives it its type, and a group in which that is true computes in float64.
Above a scan, the first mark that is true has the statement planned again, with what comes from that field declared `double precision`. The scans that were made are used again if their text is the same.

Under `SELECT DISTINCT … OFFSET` in a subquery a mark would change the rows, so the marks have a scan of their own ([RB1](rb1-what-rounding-still-decides.md)).
