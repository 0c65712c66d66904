# NP14: No alert fired for queries that a node refused because it could not verify tokens

- Status: fixed
- Kind: false comfort
- Test: the case of `ShardlogCallsUnavailable` in deploy/prometheus/rules_test.yml, which test/deploy runs, and `TestAQueryWhoseTokenCannotBeVerifiedIsCounted` in internal/api
- Cost: one more alerting rule

**How it showed.** A query node was restarted while all log nodes were down. It answered 503, and `query_requests_total`, which the runbook pages on, did not move.

**Cause.** A call whose token can't be verified never becomes a query. Only `http_requests_total` counts it.

**Fix.** The runbook and the rules now page on that counter too. And `query_requests_total` counts such a query, or such a PostgreSQL login or statement, as `shards_unavailable`: the control log is a log that can't be read, with the same cure.
The reply's code is still `unavailable`. A caller who hangs up during the check is not counted, or any stranger could set off the alert.
