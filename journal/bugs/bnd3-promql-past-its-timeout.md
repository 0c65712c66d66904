# BND3: PromQL outlived its timeout, and stopped other tenants

- Status: fixed
- Kind: outage
- Found by: a model's outside test of fe104f07
- Test: `TestBoundsOfPromQL/deadlines` in test/contract, and `TestTheEnginePausesAtEachStep` in internal/gateway/prom

**How it showed.** `quantile_over_time(0.99, latency[14d])` over six days had no reply 20 s after its timeout of 2 s. Two such queries made another tenant's panels time out.

**Cause.** The engine took all of a series' windows at a stretch, and yielded only when it asked for the next series. Operators and subqueries never yielded at all.

**Fix.** The engine now takes turns at each node, step and series, and between windows ([the design](../promql-bounds.md)). So do patterns over long values, large calls of `label_replace` and `label_join`, `sort_by_label`, smoothed selectors, listings and the reply's encoder. The script's queries end 2.0 s after they began.

**Cost.** See the design. One window's sort, and the sort of an answer's series, are still single stretches, which the query's memory bounds.
