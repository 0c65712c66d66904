# NF2: A query's arithmetic on an integer of 16 digits or more could lose digits without being refused

- Status: partly fixed
- Kind: wrong answer
- Test: `TestAgainstPostgreSQL/integers_beside_floats` and `/rounding_errors` in test/reference; `TestAQueryKeepsOrRefusesDigitsThatCancel` and `TestAQueryKeepsOrRefusesDigitsThatCancelledEarlier` (expected to fail) in internal/sql
- Cost: that of [NM1](bug-nm1-rounding-decides.md). A difference of quotients of such integers is computed with `math/big`, a row at a time.
- Known issue: A query rounds each quotient to float64, so a difference of two large ones has few right digits. That is neither mended nor refused if they come from aggregates or a subquery's columns, as in `max(end_ns / 1e6) - min(start_ns / 1e6)`, nor if the integers have under 16 digits and the difference is only returned, aggregated or cast to `float8`. Subtract the integers first, or use `div`.

## How it showed

For 2^60 + 513 and 2^60 + 514, `a / 1024.0 < b / 1024.0` was false, and `b / 1024.0 - a / 1024.0` was 0. `n + 0.5 > n` was false for 2^52 + 2. None had a warning. They were found while closing [NE1](bug-ne1-decimals-in-deletes.md).

## Cause

Lost digits were noticed only where an integer past 2^53 gave a whole result.

## Fix

Whatever compares such arithmetic or cuts it to fewer places checks a bound on its error, as [NM1](bug-nm1-rounding-decides.md) tells. That needs no long integer.

A sum, a difference or a remainder over an integer of 16 digits or more checks the same bound. If it is more than 2^-45 of the result, that is computed with all digits and rounded once (`Expr.mended`).
So it is also right where it is returned or aggregated. `(end_ns - start_ns) / 1e6` needs no `math/big`.

## What is left

A value has no room for its error, so the bound is lost where a number passes through an aggregate or a subquery's column. Refusing every near tie of those would refuse `x = max(x)`.

Shorter integers are not mended. They are computed a column at a time, and a whole value may be from a `double precision` column, where PostgreSQL makes just the same error.
A delete does keep all their digits, so after a cast to `float8` it can match other events than its dry run counted.
