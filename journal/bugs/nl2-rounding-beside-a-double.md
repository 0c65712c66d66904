# NL2: A rounding error decided a query's arithmetic with a double precision

- Status: fixed
- Kind: wrong answer
- Test: `TestRoundingDecidesNoComparisonWithADouble` and `TestRoundingDecidesNoArithmeticWithADouble` in internal/sql; `TestAgainstPostgreSQL/compositions` in test/reference
- Cost: that of [NF2](nf2-digits-lost-in-queries.md)

**How it showed.** `n / 100.0 * 100 = floor(n)` was false for 14, and `n / 100.0 * 100 - floor(n)` was not 0. Random conditions were evaluated as a query and with all digits, in a model's review of the fix of [NM1](nm1-rounding-decides.md). A delete had the right result, so it could match other events than its dry run counted.

**Cause.** The arithmetic was converted to `double precision` first, and the check stopped at anything of that type. PostgreSQL converts too, but only after it has computed with all digits.

**Fix.** So does a query now, by the first rule of [NF2](nf2-digits-lost-in-queries.md).
