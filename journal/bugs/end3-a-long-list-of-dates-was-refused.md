# END3: A driver's long list of dates was refused

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestPostgres/declared_lists` in test/postgres
- Cost: a list with a date outside 1701 to 2199, or in another form, is still cast one by one, and so bounded

**How it showed.** psycopg's `time::date = ANY(%s)` with 20,000 dates got "the query's expressions are too large".

**Cause.** The fix of DRV1 casts a `date[]` parameter, which took several nodes for each element. No release has this.

**Fix.** `typedList` reads plain dates at once, as it does uuids and instants.

**Its test.** Under `-race` on busy cores, each query with 20,000 dates took about 9 s of the default 30 s, and the slowest run of the whole test took four times as long as that one. None failed, but the test is about the refusal and not the time, so under `-race` those two queries have a `statement_timeout` of 2 minutes. Another model asked for that narrow form.
