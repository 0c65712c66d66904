# NQ3: `until_now` bounded the wrong column if an alias renamed columns

- Status: fixed
- Kind: wrong answer
- Test: `TestTheBoundComesBeforeColumnsAreRenamed` in internal/sql
- Cost: none

**How it showed.** On a running cluster, `SELECT count(*) FROM d x(a, time)` with `until_now` counted none of the events that had already happened.

**Cause.** The bound went into the statement's WHERE, where `time` means whichever column the alias has given that name.

**Fix.** A dataset with such an alias becomes a bounded subquery, as it does in a join.
