# SM2: Rounding decided whether a row at the edge of a frame of `RANGE` was in it

- Status: fixed
- Kind: wrong answer
- Test: `TestRoundingDecidesNoEdgeOfAFrame` in internal/relational
- Cost: two more rows are looked at for each edge
- Upgrade: a frame of `RANGE` over a recurring decimal is refused if a row misses its edge only by a rounding error. Order by the integer, or cast the key to `float8`.

**How it showed.** `count(*) OVER (ORDER BY ms / 3.0 RANGE 1 PRECEDING)` gave 131 where PostgreSQL has 176, with no warning. The rows exactly 1 before the current one were left out.

**Cause.** The edge is found by comparing float64s, outside any expression, so none of the [checks of a comparison](../../docs/reference/sql.md#numbers) saw it. `7 / 3.0 - 1` and `4 / 3.0` are different float64s.

**Fix.** The rows on both sides of an edge are looked at, and the statement is refused if one is within its error of the edge and not on it.
A row whose true fraction is on the edge is refused too, if PostgreSQL may cut the two keys to different lengths. That came later, with [RB1](rb1-what-rounding-still-decides.md).
