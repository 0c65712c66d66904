# NL3: A rounding error decides a remainder of a field and a fraction, in queries and deletes

- Status: open
- Kind: wrong answer
- Test: `TestRoundingDecidesNoRemainder` in internal/sql (expected to fail)
- Cost: none
- Known issue: `%` and `mod` are computed in float64, unchecked, if the divisor is a choice between a field and a fraction, or if a fraction is divided by a field. So `n % coalesce(step, 0.1) = 0` is false for 10, in a query and in a delete. Cast the fields to `numeric`.

**How it showed.** Random conditions were evaluated as a delete and with all digits, in a review of the fix of [NM1](bug-nm1-rounding-decides.md). The remainder of 10 by 0.1 came out as almost 0.1.

**Cause.** Only `+ - * /` and the decimal operators are marked as rounding. A remainder becomes a decimal operator only where its divisor is certain to be a `numeric`.
