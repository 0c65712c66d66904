# CI16: A query in passes was refused in the crowded lane

- Status: fixed
- Kind: slow path
- Test: `TestASlowFirstRoundIsNoReasonToGiveUp`, `TestArithmeticOnIntegersAgreesWithReference`, and `TestDefinitions/memory` in the lane `race-cluster`

`SELECT div(n, 3), percentile_disc(0.5) … GROUP BY 1 ORDER BY 2 DESC LIMIT 1`, over 300,000 weighted events in 4 MB, got 422 "passes would not finish in time" in CI on 76604a7c. The test is unchanged.

**The passes wasted little.** There were 17, and two that failed at once. The time went on single rows: 59% in `Eval`, and three quarters of that in `div`, which divided two integers as fractions of `math/big`. Each node does so for every row to hash its key, and once more to make the key.

**Fix.** `div` divides short integers as such. Arithmetic over columns of integers (`+ - * %`, `div`, the bit functions, and a weight) is worked out a node at a time, by the same functions, and goes back to `Eval` for a chunk with any other result. A weighted sum no longer allocates an aggregate for each group's result.

The query nodes' CPU under `-race`, one run each on a busy machine:

| The test's query | Before | After |
| --- | --- | --- |
| `sum(n), count(*) … GROUP BY n` | 10.5 s | 5.4 s |
| `div(n, 3), percentile_disc` | 22.8 s | 6.2 s |
| `count(DISTINCT n::text \|\| …)` | 10.9 s | 4.6 s |

The first query of the script, which no change touches, also took half as long in the second run. So the machine may account for up to half of each gain. By the profile, `div` alone was 44% of the second row.

**A query that could finish was refused.** A node's first pass hashes every row and covers a 64th of the keys, and the later ones reuse those hashes. The guess of the time left took that pass for typical: one that took 70 s of 120, with 25 s of others to come, was refused. The guess now goes by the speed since the first round, and a single pass may take nine tenths of the time, where it had half.
