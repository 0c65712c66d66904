# TF2: Times that were nanoseconds apart matched in a hash join, in `IN` and in an aggregate's `FILTER`

- Status: fixed
- Kind: wrong answer
- Test: `TestAgainstPostgreSQL/heartbeats` in test/reference
- Cost: Such statements are refused, as they already were where a scan computes the quotient
- Upgrade: Some statements that compare quotients near a tie are now refused, such as `count(*) FILTER (WHERE gap > 3)` with `gap` as `ns/1e9 - lag(ns/1e9) OVER (…)`. Subtract first: `(ns - lag(ns) OVER (…))/1e9`.

**How it showed.** By generated statements, against PostgreSQL. With `ns` from a subquery, `JOIN … ON ns / 1e9 = k` and `ns / 1e9 IN (SELECT …)` matched a time that was 30 ns off.
`count(*) FILTER (WHERE x > 1799020800.5)` missed such a time, if `x` was computed above a window.

**Cause.** Both lacked [the check](../../docs/reference/sql.md#numbers) that a float64 can tell the number from its neighbours. A hash table's two sides are compiled apart, so no comparison asked for it.
And a `FILTER` asked only after its subquery had been planned.

**Fix.** Arithmetic that is hashed goes through `distinct_number`, and a `FILTER` is looked at when its aggregate is bound.
