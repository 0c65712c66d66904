# CLI5: Text beside a time of day was read as an interval

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestTextBesideATimeOfDayIsNoInterval` and `TestADeleteThatMisreadsALiteralKeepsItsMeaning` in internal/sql, and `TestPostgres/times_of_day_as_parameters` in test/postgres
- Cost: text such as `'9 hours'` beside a time of day is refused, as it is in PostgreSQL
- Upgrade: In queries, rules and derived fields, write a time of day with colons, like `'09:00'`.

**How it showed.** JDBC's `setTime` in Kolkata sends `09:00:00+05:30`, and `time::time >= ?` read that as 14:30. The literal `'0900'` was 900 seconds, and the parameter `24:00` was midnight.

**Cause.** A time of day is an interval inside the engine. The PostgreSQL port gave such a parameter to the parser of intervals, and the binder did the same with any literal that the cast to `time` could not read. `greatest` and `least` did so with every literal.

**Fix.** Text that is compared with a time of day, or stands in for one, goes through the cast to `time` or is refused. So does a parameter of that type, in either format. Arithmetic still takes an interval, as in `t - '1 hour'`.

A stored delete keeps the old reading, and a new one that would need it is refused, as for [CLI2](cli2-a-date-with-an-offset-missed-a-field-of-dates.md).
