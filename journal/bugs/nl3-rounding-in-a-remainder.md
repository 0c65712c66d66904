# NL3: A rounding error decided a remainder of a field and a fraction, in queries and deletes

- Status: fixed
- Kind: wrong answer
- Test: `TestRoundingDecidesNoRemainder` in internal/sql
- Cost: that of [NM1](nm1-rounding-decides.md), for such remainders too. Deletes of dialects 0 to 2 keep their meaning.

**How it showed.** Random conditions were evaluated as a delete and with all digits, in a model's review of the fix of [NM1](nm1-rounding-decides.md). `n % coalesce(step, 0.1) = 0` was false for 10, in a query too.

**Cause.** Only `+ - * /` and the decimal operators were marked as rounding. A remainder becomes a decimal operator only where its divisor is certain to be a `numeric`.

**Fix.** A remainder that may be of numerics counts as rounding. A query is then refused where that decides, and a delete computes with all digits.
