# CLI2: JDBC's setDate missed a field of dates

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestADateWithAnOffsetIsThatDateBesideADate` and `TestADeleteThatMisreadsALiteralKeepsItsMeaning` in internal/sql, and `TestPostgres/times_of_day_as_parameters` in test/postgres
- Cost: an `IN` list of such dates tests each in turn. Not measured
- Upgrade: In a delete, write a date without an offset, or with a time of day.

**How it showed.** `day = ?` found nothing in a field of dates such as `2026-01-02`. In New York or Kolkata, `BETWEEN` and `>=` missed a day too. There was no warning.

**Cause.** JDBC sends a date as untyped text with its machine's offset, `2026-01-02 -05`. `=` compared that as text, and the other operators as an instant, which is not the date's midnight in UTC. PostgreSQL ignores the offset beside a `date`.

**Fix.** Such a literal has one reading under every operator: that date beside a date, its midnight beside a time, and text beside other text. The space is required, since `2026-01-02-05` may name an hour.

**Deletes.** A stored delete keeps the old reading. A seventh dialect would have needed a cluster version and a further check of repeated deletes, for a form that only a driver writes, and drivers send no deletes. So the binder notes a literal that a delete would read otherwise than a query (`Condition.Misread`), and a new delete that has one is refused.
