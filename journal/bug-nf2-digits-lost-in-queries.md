# NF2: A query's arithmetic on an integer of 16 digits or more could lose digits without being refused

- Status: partly fixed
- Kind: wrong answer
- Test: `TestAgainstPostgreSQL/integers_beside_floats` in test/reference; `TestAQueryKeepsOrRefusesDigitsThatCancel` (expected to fail) in internal/sql
- Cost: a comparison of such arithmetic whose sides are nearly equal is computed again with `math/big`.
- Known issue: A query that divides an integer of 16 digits or more, or adds a fraction to one, rounds to float64. It is not always refused if those last digits then decide a result, as in `end_ns / 1e6 - start_ns / 1e6 > 0.0001`; subtract the integers first, or use `div`.

## How it showed

For 2^60 + 513 and 2^60 + 514, `a / 1024.0 < b / 1024.0` was false. So was `n + 0.5 > n` for 2^52 + 2. Neither had a warning. Both were found while closing [NE1](bug-ne1-decimals-in-deletes.md).

## Cause

Lost digits were noticed only where an integer past 2^53 gave a whole result.

## Fix

When the two sides of a comparison are plain arithmetic over a long integer and come out nearly equal, it is computed again with all digits, and the query is refused if that differs.

## What is left

A difference of two rounded results, a comparison with a constant for integers from 10^15 to 2^53, and sides with function calls. A delete computes these exactly, since it uses `math/big` for every event with so long an integer.
A query could do the same, but times in microseconds and nanoseconds are all that long, so `(end_ns - start_ns) / 1e6 > 5` would pay it for each row. That was not tried. A bound on the error, carried beside each result, would be cheaper.
