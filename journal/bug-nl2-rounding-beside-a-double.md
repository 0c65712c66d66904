# NL2: A rounding error decides a query's comparison with a double precision

- Status: open
- Kind: wrong answer
- Test: `TestRoundingDecidesNoComparisonWithADouble` in internal/sql (expected to fail)
- Cost: none
- Known issue: If arithmetic with a quotient or a fraction meets a `double precision` that is no constant, such as `floor(field)` or `field::float8`, a query does not check its rounding. So `n / 100.0 * 100 = floor(n)` is false for 14, and is not refused. Divide last.

**How it showed.** Random conditions were evaluated as a query and with all digits, in a review of the fix of [NM1](bug-nm1-rounding-decides.md). A delete has the right result, so it can match other events than its dry run counted.

**Cause.** The arithmetic is converted to `double precision` first, and the check stops at anything of that type. PostgreSQL converts too, but only after it has computed with all digits.
