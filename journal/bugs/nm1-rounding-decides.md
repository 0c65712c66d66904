# NM1: A rounding error decided comparisons of ordinary integers, in queries and deletes

- Status: fixed
- Kind: wrong answer
- Test: `TestAgainstPostgreSQL/rounding_errors` in test/reference; `TestQuotientsOfOtherTypesShareNoResults` in internal/sql
- Cost: a comparison of arithmetic that is done a row at a time goes over it twice, and a near tie is computed with `math/big`. A chunk of rows with a near tie, or with a quotient and a number of 16 digits, is no longer done a column at a time. A delete uses `math/big` for every event where it casts such arithmetic to a float or to text.
- Upgrade: A query or an alert rule is refused when rounding has decided one of its comparisons, as in `n / 100.0 * 100 > 7` for 7. Divide last, or cast to `float8`.

## How it showed

For times a millisecond apart, `stop_ms / 1000.0 - start_ms / 1000.0 >= 0.001` was false. `n / 100.0 * 100 > 7` was true for 7. PostgreSQL says the opposite, and there was no warning.
A delete of dialect 3 matched the same wrong events.

## Cause

[NE1](ne1-decimals-in-deletes.md) and [NF2](nf2-digits-lost-in-queries.md) looked again only at events with an integer of 16 digits. But any quotient is rounded, and a difference makes that error as large as it likes.

## Fix

A comparison, `IN`, `floor` and their like bound the error of their arguments (`internal/sql/rounding_error.go`). If the result is in doubt, it is computed again with all digits. A delete takes that result.
A query is refused if it differs, since whole values don't tell whether PostgreSQL's column would be an integer or a float.

A scan that works a column at a time has one bound for a chunk, and leaves the chunk to `Eval` if a row is within it. Both refuse only where the exact result differs, so how rows are stored makes no difference.
`a / 3` and `a / 3.0` have other exact results, so a plan's fingerprint now has its operands' types, and neither is answered from the other's cache or view.
Deletes of dialects 0 to 2 are not checked, and keep their meaning. Dialect 3 had not been released.
