# K6: A query node with a small budget spent half its time collecting garbage

- Status: fixed
- Kind: hang
- Test: `TestCachesMakeRoomForWhateverElseIsLive` in internal/pressure, `TestANodeThatIsShortOfMemoryKeepsOnlyViewsThatPay` in internal/query
- Cost: a node that is short of memory keeps smaller caches and fewer views

**How it showed.** With 128 MiB, query nodes' heaps sat at the collector's limit. A quarter to a half of the queries failed, and the checker's seed 52022 failed `fresh` and `recovers` on four cores.

**Cause.** The caches' fixed shares left nothing of the budget for the node's other costs, or for garbage. Slow queries held their memory longer, so it fed itself.

**Fix.** It came with 8f3940e ([starvation.md](../starvation.md), [small-budgets.md](../small-budgets.md)). Caches shrink as the rest of the live heap grows, and a node that is short of memory keeps only the views that pay.
On 247c09f seed 52022 passed unchanged on four cores, with 86% of reads answered ([the runs](../runs/fault-checks.md)).
