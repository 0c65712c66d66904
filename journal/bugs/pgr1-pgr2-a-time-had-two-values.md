# PGR1, PGR2: On the PostgreSQL port a time had two values

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestATimeHasOneValueOnThePostgresPort` in internal/query
- Cost: a key or an aggregate that reads `time` itself pays one more call for each row, and no longer shares its view with the same query over HTTP. That was not measured. Windows, buckets, `min(time)`, `max(time)` and the newest events keep their plans

**How it showed.** Paging by `(time, id)` skipped and repeated events whose times share a microsecond (PGR1). A time that was read back missed its event in a row's `IN`, in `USING`, in a join's `BETWEEN` and in other forms (PGR2).

**Cause.** [U2](u2-times-read-back.md) and [DIA3](dia3-difference-from-a-time-read-back.md) cut a time in each form of comparison that someone had thought of. Sorting, grouping and all other forms went by nanoseconds.

**Fix.** A scan cuts a time where it reads it: the event's own, or one that is made from text or a number (`Shown` in bind/shown_times.go). Everything above the scan then has microseconds, so `timesAsShown`, `isListed` and `differenceAsShown` are gone. The cut is left out only where it can't matter or the manual says otherwise: under a bucket, in a comparison with constants, and under a cast to text.

| Option | Why not |
| --- | --- |
| Cut the column as the engine decodes it | `time::text` and a constant with nanoseconds need the whole value, and caches, views and summaries would have needed two forms |
| Cut in the binder, as the name is resolved | `SELECT time::text … GROUP BY time` would no longer have matched its key, and a dozen places ask whether an expression is the time |

**The first fix cut only in scans (VAL2).** A model's outside test joined `time` with a field that held the same instant as text, and found nothing. A string that became a time above the scans, or a column of `VALUES`, had kept its nanoseconds. Every stage now cuts the times that it reads or makes, and so do the values of a subquery that go into a scan's list. A scalar subquery's text still counts as a constant, and is compared exactly.

**What changes besides.** `max(time) - min(time)`, `extract(epoch FROM time)` and `to_jsonb` go by the times as shown, as PostgreSQL's would. `TestPostgres/typed_arrays_and_intervals` expected the difference of the nanoseconds, and now checks that rounding on constants.
