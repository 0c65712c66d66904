# CI19: Idle clusters crowded the lane `race-cluster`

- Status: fixed
- Kind: test
- Found by: a model, which listed the processes during a run of test/contract
- Test: none. No assertion changed

**How it showed.** The last two failures in test/contract, `TestBoundsOfPromQL` and [`TestMetrics`](ci18-a-label-was-built-before-it-was-refused.md), were of tests that share a cluster among subtests. The second failed at the very end of its package, though its cluster had started long before.

**Cause.** A subtest that calls `t.Parallel` joins the end of the queue, behind all of the package's other tests, and its parent gives up its place. So the parent's cluster ran on idle, and `-parallel` did not count it. test/contract has twelve such tests, and test/alerts five. Under the race detector an idle cluster took 0.1 to 0.3 of a core even on starved cores. After a fifth of the package, five of them took 1.1 of three cores. The heaviest subtests then all ran last, beside the clusters that were still waiting.

**Fix.** `harness.Parts` runs such subtests within their parent's turn, four at a time, and the cluster stops when they end. None of them injects a fault. The lane also runs 18 tests at a time on its nine cores, where it ran 27. Its fault tests keep their limits, load and seeds, and have fewer neighbours. The lane `race-starved` is as it was.

**More cores were not given.** A model of the packing had the lanes' times from two whole runs, and searched for the best order. It ends after 1,829 and 1,936 s with today's lanes.

| Cores | Today's order | Best order found |
| --- | --- | --- |
| 12 for `race-cluster` | 1,910 and 2,051 s | 1,839 and 1,966 s |
| 16 for `race-checker`, 12 for `faults` | 1,936 and 2,098 s | 1,869 and 2,013 s |
| All three | 2,109 and 2,257 s | 2,001 and 2,177 s |

The builds take another 50 to 90 s, and the model does not let a lane end sooner for its further cores. The checker's lanes keep their cores in any case, since both have failed `fresh`, and more cores would make those tests easier.

**What is nearest to its limit.** These are from one run of test/contract with six tests at a time on three cores, beside other packages' tests and compilers. Each figure is of a whole subtest, and each call in it may take 120 s.

| Subtest | Time | Its heavy calls |
| --- | --: | --- |
| `TestNoWrongZeros/long_values` | 241 s | Two deletes and four queries, by a pattern of 500 choices over long values |
| `TestDefinitions/memory` | 142 s | Five queries in passes |
| `TestBoundsOfPromQL/labels` | 103 s | Three writes. In another run the slowest took 24 s of 51 |
| `TestHostileClients/bombs` | 89 s | Four bodies of 64 MiB or more |
