# END3: A driver's long list of dates was refused

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestPostgres/declared_lists` in test/postgres
- Cost: a list with a date outside 1701 to 2199, or in another form, is still cast one by one, and so bounded

**How it showed.** psycopg's `time::date = ANY(%s)` with 20,000 dates got "the query's expressions are too large".

**Cause.** The fix of DRV1 casts a `date[]` parameter, which took several nodes for each element. No release has this.

**Fix.** `typedList` reads plain dates at once, as it does uuids and instants.
