# LST1: on the PostgreSQL port, a time misses itself in `ARRAY(SELECT …)`

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test of VAL2's fix, in no release
- Test: `TestATimeHasOneValueOnThePostgresPort` in internal/query
- Cost: one more call for each element of an array that is compared with a time

**How it showed.** Events have times with nanoseconds, and another dataset has the same instants as text. `time = ANY(ARRAY(SELECT started_at FROM ends))` finds none of five, with no warning. `<> ALL` and the other direction are wrong too. HTTP, `IN (SELECT …)` and fe104f07 are right.

**Cause.** Times are cut in a pass over a statement's expressions. The comparison that `ANY` and `ALL` make for each element is captured inside a function, where that pass never saw it. So the time was cut, and the text that became a time was not. A cast to `timestamptz[]` and the searches `array_position`, `array_remove` and their like had the same fault.

**Fix.** The binder cuts an expression over elements before it captures it, and the searches cut the elements that they read as times. A constant with finer digits is still compared exactly.
