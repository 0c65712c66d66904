# CI18: A label of 256 MB was built before it was refused

- Status: fixed
- Kind: slow path
- Found by: CI, on 8d5259aa
- Test: `TestAValueThatIsTooLongIsRefusedBeforeItIsBuilt` in internal/gateway/prom

**How it showed.** `TestMetrics/refusals` nests eight calls of `label_replace`, each of which makes a name 20 times as long. Under the race detector it got a timeout after 30 s, where it wants `query_too_large`.

**Cause.** The sixth call read a value of 12.8 MB through the pattern `(.*)`, one character at a time. It then built 256 MB in a growing buffer, copied that, and only then compared it with the 16 MiB that a label can hold. It had paid for the memory, so only a tenant's lower limit would have stopped it sooner. `label_join` also built first.

**Fix.** The size is checked where it is paid for, before anything is built. If the cheap bound on a replacement passes 16 MiB, the replacement is measured piece by piece, so that no value which fits is refused. The patterns `.*`, `.+`, `(.*)` and `(.+)` take any value whole, so they no longer read it.

**Not chosen.** Refusing by the bound alone, before the match, would be quick for every pattern. It would also refuse a query that takes a short group from a long value. So any other pattern still reads its value once, which is under 16 MiB, in turns and within the query's deadline.

**Cost.** None. Refusing 20 copies of a value of 12 MiB took 1.5 GB of allocations, and now takes under 24 MiB. Under the race detector on three idle cores, with the builds taking turns, all of `TestMetrics/refusals` took 8.5, 9.1 and 8.6 s, and now takes 0.8, 0.8 and 0.6. On overloaded cores it now took 8 and 20 s.

**The test changed.** The contract tests' PromQL helpers now give a query the harness's patience, as their SQL helper does. The new test bounds the work instead: the refusal must come within one turn at the processor, and allocate less than twice the old value.
