# MEM1: The collector's ballast took real memory in some starts

- Status: fixed
- Kind: waste, within the budget
- Found by: a model that timed the write path. It is in fe104f07 too
- Test: `TestABallastTakesNoRealMemory` in internal/node, which fails in 19 of 20 runs without the fix
- Cost: none

**How it showed.** Once log nodes and retention workers had a ballast (57c3902f), the largest log node went from 90 MB to between 210 and 346, and a retention worker from 84 to between 150 and 285. Huge pages were the first guess. They add only 2 to 20 MiB to a quiet node, and are not asked for below a budget of 1 GiB.

**Cause.** The ballast, up to 128 MiB, was one allocation. If it began on pages that the node's start had used and freed, the runtime cleared all of it. So it was resident in some starts and not in others.

**Fix.** It comes in pieces of 1 MiB, so only those on used pages are cleared. The garbage that it allows is meant, and is at most a sixteenth of the budget.

The table has the anonymous memory of all nodes, in MiB, after 20 to 30 s of `up --demo` on a machine with 125 GiB. Each figure is from one run.

| Cluster | fe104f07 | Before | After |
| --- | --- | --- | --- |
| 11 nodes, default budgets | 392 | 587 | 207 |
| 11 nodes, `--memory 1GiB` | 137 | 549 | 191 |
| 11 nodes, `--memory 128MiB`, which has no ballast | 132 | 138 | not run |
| 300 nodes, default budgets | 7,994 | not run | 7,861 |
| The mean of those 50 that are log nodes | 42 | not run | 59 |
