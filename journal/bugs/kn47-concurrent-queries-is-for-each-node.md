# KN47: `concurrent_queries` is for each node, and for each lane

- Status: open. One model called it no bug, as below. Another found that the list of promises holds row 67 against the separate lanes
- Kind: broken promise
- Found by: a model's reading of the documents
- Test: `TestATenantRunsNoMoreQueriesThanItsLimit` in internal/query is expected to fail: four queries run under a limit of one. `TestAWarmQueryPassesThoseThatWaitForBuilds` there needs the separate lanes
- Cost: none

[Row 67](../../docs/promise-list.md) promises the limit "on each node". [The manual](../../docs/operations/quotas.md#queries) says so too, and that rules and the queries which a built view answers are counted apart, as it did in d33a325.

With one count, panels that wait for builds would keep rules out, against row 161. A count for the cluster would refuse programs that keep to the documented one.
