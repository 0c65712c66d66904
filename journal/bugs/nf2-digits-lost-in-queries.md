# NF2: A query's arithmetic could lose digits without being refused

- Status: fixed
- Kind: wrong answer
- Test: `TestAgainstPostgreSQL/compositions`, `/dashboards`, `/integers_beside_floats` and `/rounding_errors` in test/reference; `TestAQueryKeepsOrRefusesDigitsThatCancel` and `TestAQueryKeepsOrRefusesDigitsThatCancelledEarlier` in internal/sql; `TestRoundingDecidesNothingAboveAnAggregate` in internal/relational
- Cost: that of [NM1](nm1-rounding-decides.md). Arithmetic that rounds more than once, such as `n * 0.1` or `b / 1000.0 - a / 1000.0`, is done a row at a time where it is returned, grouped by, aggregated or cast to `float8`, and over whole values takes `math/big`, at 2 to 11 µs a row in place of 25 ns, unless it is only `+ - *` and division by powers of ten within 15 digits, or is a term of a total ([RM2](rm2-slow-terms-and-a-needless-refusal.md)). So is any quotient that becomes a `float8`. Otherwise `n / 1000.0`, `100.0 * a / b` and `sum(n * 0.1)` are as before. A join or `IN (SELECT …)` on arithmetic over aggregates of fractions compares every pair of rows.
- Upgrade: Arithmetic with fractions over whole values now gives what PostgreSQL gives for an integer column: `n * 0.1` is 0.3 for 3. Cast to `float8` first for float arithmetic. A query or an alert rule is refused where a difference of aggregated quotients has few right digits, or where rounding decides a comparison of `sum(n / 10.0)`. Divide last. A subquery's `avg` is no longer taken for a `double precision` when it is rounded or cast to text.

## How it showed

For 2^60 + 513 and 2^60 + 514, `a / 1024.0 < b / 1024.0` was false, and `b / 1024.0 - a / 1024.0` was 0. `max(end_ns / 1e6) - min(start_ns / 1e6)` had few right digits, and
`(b / 1000.0 - a / 1000.0)::float8 = 0.001` was false for times a millisecond apart, though a delete matched it. None had a warning.

## Cause

A value has no room for its error. The bound that [NM1](nm1-rounding-decides.md) keeps was lost wherever a number left its expression: in an aggregate, a key, a subquery's column, a `double precision`.
Three fixes each added a place where it was checked, so every place that nobody had thought of was wrong.

## Fix

The default is turned round. One pass over each plan (`internal/sql/settle.go`) wraps arithmetic wherever its consumer is not known to check it, and the wrapper computes with all digits and rounds once.
A number that comes back from such a place is then known, from its declared type alone, to be nearly right, and is checked in its turn. [docs/sql.md](../../docs/reference/sql.md#numbers) states the rules.

A delete is evaluated as it was, so those in a log keep their meaning. Its dry run now keeps the same digits. A new delete is refused where it would keep fewer than its dry run, as in `sqrt(n * 0.01)::float8`.

The test composes aggregates, subqueries, windows, casts and `CASE` over events with many ties, allows no difference from PostgreSQL, and compares deletes with their dry runs. It takes `-seed`, `-seeds` and `-compositions`.

## Not done

Carrying exact fractions through aggregates would change the stored results of scans and views, and the contract fixes a `sum` as that of float64s. What that leaves is [RB1](rb1-what-rounding-still-decides.md).
