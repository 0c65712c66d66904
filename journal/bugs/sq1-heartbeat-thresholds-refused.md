# SQ1: A threshold on epoch nanoseconds divided into seconds was refused, however far from a tie

- Status: fixed
- Kind: wrong answer
- Test: `TestAScaledTimeKeepsItsDigits` in internal/relational; `TestAgainstPostgreSQL/heartbeats` in test/reference
- Cost: an aggregate of fractional arithmetic that is compared or rounded has another beside it, in place of a check of its terms. A statement with a join, a subquery or a window that meets such a long quotient is planned and run twice, and its plan is not kept.

**How it showed.** `HAVING max(ns / 1e9) < extract(epoch FROM now()) - 60` was `bad_query`, and so was `x < …` over a subquery's `max(ns) / 1e9`. No rows were wrong, but a heartbeat rule would have gone `unknown` after an upgrade.
The fix of [RB1](rb1-what-rounding-still-decides.md) caused it, and no release had it.

**Cause.** A number that shares its float64 with its neighbours was refused where it was computed, if anything above decided on it. A key needs that. A comparison is safe unless it is within the number's error of a tie.

**Fix.** The decision now refuses, and only near a tie (`internal/sql/coarse.go`). It must know that the number is of that kind, since `max(n / 10.0) >= 0.3` is to be answered at its tie.
Over one dataset an aggregate beside it says so, for each group. Any other statement runs as before, and if that check refuses it, runs again with all its decimal columns taken to be of that kind.

**Still refused far from a tie.** None of these gives wrong rows, and [docs/sql.md](../../docs/reference/sql.md#refused-where-the-rows-could-differ) says what to write instead.

- Grouping or sorting by such a number above its aggregate, and `=`, `IN` or a join's condition between two columns, which may be decided without comparing them.
- A total or a difference of such numbers that comes out of a subquery, a join or a window, as in `… - max(ns / 1e9) AS age`. Its error is not bounded by its last digits. `… - max(ns) / 1e9 AS age` keeps all digits.
- `stddev` of close times in fractions of seconds.
- A quotient that lies within about 120 ns of a whole second, in a statement over one dataset that compares it. The last release refuses that too.
