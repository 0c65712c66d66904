# NL2: A rounding error decides a query's comparison with a double precision

- Status: partly fixed
- Kind: wrong answer
- Test: `TestRoundingDecidesNoComparisonWithADouble` and `TestRoundingDecidesNoArithmeticWithADouble` (expected to fail) in internal/sql
- Cost: that of [NM1](bug-nm1-rounding-decides.md), for these comparisons too
- Known issue: If arithmetic with a quotient or a fraction goes into further arithmetic or a choice with a `double precision`, such as `floor(field)` or `field::float8`, a query does not check its rounding. So `n / 100.0 * 100 - floor(n)` is not 0 for 14, and a comparison of it is not refused. Divide last.

**How it showed.** `n / 100.0 * 100 = floor(n)` was false for 14. Random conditions were evaluated as a query and with all digits, in a review of the fix of [NM1](bug-nm1-rounding-decides.md). A delete has the right result, so it can match other events than its dry run counted.

**Cause.** The arithmetic is converted to `double precision` first, and the check stops at anything of that type. PostgreSQL converts too, but only after it has computed with all digits.

**Fix.** A comparison looks through the conversion of its own arguments. Arithmetic in `double precision` has no bound on its error, so it does not.
