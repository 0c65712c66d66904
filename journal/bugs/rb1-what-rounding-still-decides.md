# RB1: The last digits of a recurring decimal can still decide a tie otherwise than in PostgreSQL

- Status: fixed
- Kind: wrong answer
- Test: `TestRecurringDecimalsAreCutAsInPostgreSQL` in internal/relational, with `TestRoundingDecidesNoTotalOrKey`, `TestLastDigitsDecideNoKeyOrEdge` and `TestAFloatStaysOneAboveDistinct` there, and `TestAgainstPostgreSQL/totals_that_cancel_and_keys_that_tie`, `/last_digits` and `/ties_of_floats_and_of_integers` in test/reference

[A real `numeric`](../numeric.md) closed this, and replaced the first fix. The rest of this page is about that first fix.

## How it showed

These are what the fix of [NF2](nf2-digits-lost-in-queries.md) left, and one that the fix of [RM1](rm1-floats-taken-for-decimals.md) caused.

1. `price * 1.5` out of a subquery with both `DISTINCT` and `OFFSET` was taken for a decimal.
2. `sum(n / 10.0)` of 1, 2 and -3 was 2.8e-17, which decided comparisons above a subquery, a join or a window. `stddev(ns / 1e6)` of close times had few right digits.
3. `ns * 0.000001` was one key for times a nanosecond apart, and equal means of `n / 1000.0` were two.
4. A recurring decimal went through further arithmetic, and was then grouped or ranked by.

The generator of `totals_that_cancel_and_keys_that_tie` makes the last three. 289 of its first 730 statements differed from PostgreSQL. Now none does, in ten other seeds either, and about four in ten are refused.

## Cause

An aggregate keeps one float64 and no bound on its error, and a key has no neighbour to be checked against.

## Fix

[docs/sql.md](../../docs/reference/sql.md#numbers) has the rules.

1. The marks that tell a float from an integer get a scan of their own there.
2. A total is mended or refused where it is computed, so that no bound need travel with it (`internal/sql/totals.go`). Every total of rounded terms has the total of their sizes beside it, in scans, joins and windows.
   A spread and a `sum(DISTINCT …)` take that size from what they hold already. Where one statement over one dataset decides on a total, a third aggregate tells whether a term recurs, and a tie is then refused.
3. The planner follows each key and each decision back to the arithmetic that feeds it, which refuses a number that its float64 can't tell from the next (`ties.go` in internal/sql and internal/relational).
   `ORDER BY` over one dataset sorts by that float64 and then by what it lacks. A key with unknown digits is taken for the simple fraction that it is within its error of.
4. A tie between two such keys is refused, above a scan.

Three more were closed later. Of about 440 statements in three seeds of `last_digits`, 29 differed before, and none does now, in ten seeds either.

- `round(ns / 1e9, 8)` hid the quotient from the check of 3. The check now goes through `round` and `trunc`, with a step of no less than their last place.
- A row exactly on the edge of a frame of `RANGE` is in it in PostgreSQL too if both quotients are cut after the same place. That place follows from the quotient, and for some from its divisor
  (`internal/sql/edges.go`). The statement is refused if the two differ or can't be told, which is also so for a few that had been right, such as frames over `avg(n / 60.0)`.
- A span such as `max(end_ns / 1e9) - min(start_ns / 1e9)` is computed with all digits from the greatest and the least integer (`internal/sql/spans.go`). Short ones had been refused, and others were off in the seventh digit.

## What is left, and what was tried

With `-recurring -seeds 3 -compositions 1200` the generator makes little but ties of recurring decimals. 346 of about 2,000 statements differed before, and 82 do now.

No rule over the float64s can close those and still answer `x = max(x)`. Rows with 4 / 3.0 and 4 / 3.0 give the same two float64s as rows with 4 / 3.0 and 16000 / 12000.0,
and PostgreSQL sees a tie in the first only. Likewise a subquery's `sum(n / 3.0)` is the float64 1 both for 1, 1, 1 and for 1, 2, and PostgreSQL has 1 for the second only.

- Refusing every tie that a recurring decimal may have gone into was built and measured. It refused 55% of those statements, and still left 37 that differed.
  It also refused four of the 30 ordinary statements of `TestAgainstPostgreSQL/dashboards`, such as `ms / 3.0 = (SELECT max(ms / 3.0) …)` and `q > lag(q)` over a mean. It was taken back.
- Counting a `sum` of integers as coarse once it has 16 digits would refuse ranks and thresholds of `sum(duration_ns) / 1e9` from 52 days on. Two such sums share 16 digits only by a freak, so they are let pass.
- The fixes of [SM1](sm1-ties-of-equal-operands-refused.md) and [SQ1](sq1-heartbeat-thresholds-refused.md) answer ordinary statements that had been refused. A few generated ones, which those refusals had happened to stop, now meet the cases above and differ from PostgreSQL.
- Refusing only ties of keys that are totals of recurring decimals, unless both come from one row, was built and measured too. 26 statements still differed in place of 82, but 171 that had agreed were refused. It was not merged.
- Exact spans were first computed for subqueries too. Then the same span was exact from a scan and rounded from above a join, and a join of the two as `float8` lost most of its rows: 11 of 60 were left.
  So an exact form is safe only where nothing can compare it with a rounded one, which is in the answer itself. That also rules out computing only some values, or only near ties, with all digits: a key has no neighbour to be near.
- Not built: a kind of value that holds PostgreSQL's `numeric`, digit for digit, everywhere. By the above nothing less closes the rest. It changes keys, partial results, saved views and what nodes send each other,
  and each quotient would take `math/big`, at some hundred times the cost.

## What is the contract's own rule

The API says that a `sum` that is not of whole numbers "is the exact sum rounded once" to a float64, and that an `avg` is that sum divided by the count. Three thirds are then 1, however the thirds are cut,
and totals that differ only past a float64's digits are equal. To measure that, PostgreSQL was asked the generated statements with each such total cast to `float8`.
66 of the 82 then agreed, and none that had agreed came to differ. In the other 16, totals cancel to 0 where PostgreSQL keeps what its cuts leave, about 1e-17.
The rule says nothing of quotients, products and differences, so those stay open.
