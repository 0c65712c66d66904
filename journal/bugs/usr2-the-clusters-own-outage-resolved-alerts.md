# USR2: The cluster's own outage resolved alerts

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestNoAlertResolvesBecauseTheClusterTookNoWrites` and `TestAHoldLastsFromOneOfASendersTriesToTheNext` in internal/alert, and `TestARuleIsUnknownWhileNoWriteCanBeSaved` in test/alerts
- Cost: after an outage of writes, rules wait as long again, up to a minute. Each query node that shares rules makes up to 16 small calls a second

**How it showed.** With the only ingest node down for 35 s, a firing alert resolved, and its rule was never `unknown`.

**Cause.** Any answer that had all shards passed for whole.

**Fix.** Query nodes ask ingest nodes how long they have run, and which datasets' writes fail or hang. [The design](../rule-coverage.md#outages-of-writes) has what this can't see.
