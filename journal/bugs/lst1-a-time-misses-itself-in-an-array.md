# LST1: on the PostgreSQL port, a time misses itself in `ARRAY(SELECT …)`

- Status: open
- Kind: wrong answer
- Found by: a model's outside test of VAL2's fix, in no release
- Test: `test/known/testdata/LST1-a-time-misses-itself-in-an-array-of-a-subquery.py`, which is expected to fail

**How it shows.** Events have times with nanoseconds, and another dataset has the same instants as text. `time = ANY(ARRAY(SELECT started_at FROM ends))` finds none of five, with no warning. `<> ALL` and the other direction are wrong too. HTTP, `IN (SELECT …)` and fe104f07 are right.

**Cause.** It was not traced. The time is cut to microseconds, and the text that meets it through an array seems not to be.

No fix has been tried.
