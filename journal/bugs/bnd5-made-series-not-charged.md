# BND5: `count_values` took a query node past its memory

- Status: fixed
- Kind: crash
- Found by: a model's outside test of fe104f07
- Test: `TestBoundsOfPromQL/made` in test/contract

**How it showed.** `count_values` over 200 series and six hours got the node killed.

**Cause.** Only selected series were charged, and each made one has room for all steps.

**Fix.** Every operation that can give more than it takes pays first ([the design](../promql-bounds.md)). The same hole was in `histogram_quantiles`, `group_left` and `group_right`, `info`, chains of `label_replace`, `topk` with many groups, subqueries with long steps, and `@`.

**Cost.** See the design.
