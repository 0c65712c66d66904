# SM1: A top N by z-score, deviation or share was refused if two rows had the same value

- Status: fixed
- Kind: wrong answer
- Test: `TestATieOfEqualOperandsIsAnswered` and `TestQuotientsWithOtherPlacesDoNotTie` in internal/relational; `TestAgainstPostgreSQL/totals_that_cancel_and_keys_that_tie` in test/reference
- Cost: 64 bytes of the query's memory for each different recurring decimal in such a key, and in each column that it is computed from.

**How it showed.** `SELECT id, ms - avg(ms) OVER () AS d FROM requests ORDER BY d, id LIMIT 10` was `bad_query` as soon as two requests took equally long. So were a ranking of `100 * x / sum(x) OVER ()`,
`SELECT DISTINCT service, avg(ms) OVER (PARTITION BY service) / avg(ms) OVER ()`, and a sort by a ratio that a join repeats. No rows were wrong, but a dashboard or a rule that had worked stopped.
The fix of [RB1](rb1-what-rounding-still-decides.md) caused it, and no release had it.

**Cause.** Every tie in a key that is arithmetic over recurring decimals was refused, since PostgreSQL may have cut the two otherwise. It can't have, if both are one expression over the same numbers.

**Fix.** Where such a value is computed or scanned, its origin is noted: the expression and a hash of its operands, or the row of the scan (`internal/relational/ties.go`). A tie is answered if the value has had one origin.
An operand that is such arithmetic itself, or a total of rounded terms, must have had one origin too. Where none was noted, as under `count(DISTINCT …)` or `UNION`, the tie is still refused.
Other operands are equal if their float64s are, which is what RB1 leaves open for 4 / 3.0 and 16000 / 12000.0.
