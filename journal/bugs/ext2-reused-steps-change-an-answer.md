# EXT2: reused steps changed a range query's answer

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test of fe104f07
- Test: `TestBoundsOfPromQL/reuse` in test/contract

**How it showed.** `topk` over an aggregation broke a tie otherwise at a refresh, and `rate` over two names was 200 at a refresh and 422 without one.

**Cause.** The engine orders groups, and checks for equal labels, over the whole range. Reuse was allowed for all but a list of exceptions.

**Fix.** Steps are reused only for what is on a list. Whatever depends on order needs a selector's own series. A function that drops names needs series of one name, with no `__type__` or `__unit__`, which it drops too. Delayed removal of names uses no kept steps.

**Cost.** `topk` over an aggregation is evaluated whole at each refresh.
