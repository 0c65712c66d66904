# U2: A time that was read back was not equal to its event's

- Status: fixed
- Kind: wrong answer
- Test: `TestPostgres/times_read_back` in test/postgres

**How it showed.** With `$1` the `max(time)` just read on the PostgreSQL port, `time > $1` returned that event again, and `time = $1` nothing.

**Cause.** The port cuts times to microseconds, and comparisons used nanoseconds.

**Fix.** On that port a constant of whole microseconds stands for the whole microsecond (`bind/shown_times.go`). `>` and `<=` move the constant by 999 ns, so a bound on the time stays a plain range. Equalities cut the other side.

Cutting arrivals to microseconds was not needed, and would not have helped events with times of their own. Cutting `time` itself on that port would have changed the order of events, and every join on it.
