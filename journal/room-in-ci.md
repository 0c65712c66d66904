# Room in CI

**The problem.** CI refused two rounds of work, each time for one test that met a deadline under the race detector on crowded cores. Its machine is 1.3 to 2 times slower than the one that the work is done on. A pass there says nothing of how near the next test is to failing, and the lanes may not be made roomier.

## Measuring the margins

A build with temporary logging noted each query, call and wait of the harness that took over an eighth of its limit. The lane `race-cluster` ran with it on nine cores, and the slow test of `race-starved` on its one. Other work shared those cores at a low priority. Each figure is from one run.

| Test | Slowest | Limit | Mend | After |
| --- | --- | --- | --- | --- |
| `TestAnswersGoByOneRecentDefinitionWhileNodesFail`, starved | 23 s | 30 s | A block of one value, below | 4.3 s, and 155 s for the test where it was 660 |
| `TestDefinitions/memory` | Refused in CI | 120 s | [CI16](bugs/ci16-passes-over-arithmetic.md) | 13 s |
| `check hosts` | A hang | | [HLF5](bugs/hlf5-clients-waited-behind-a-hung-disk.md) | |
| `TestHostileClients` | 26 s | 120 s | A huge statement is refused by its first 8 KiB if those are already too deep | Under 4 s |
| `TestSplitAnswers/autoscaling`, a wait | 43 s | 120 s | None | |
| `TestNoWrongZeros`, a delete's pattern over long values | 22 s | 120 s | None | |
| `TestASmallNodeSavesALargeBulkRequestOnce` | 20 s | 120 s | None | |

The first row had passed in CI, and would have been the next to fail. Its queries take `min`, `max` and a weighted count of `n * version`, where every event has `n = 1`, and the formula made seven passes over the rows. A sum, minimum or maximum now takes one value for a chunk whose fields are constant in the block. That also serves a dataset whose weight is the same throughout a block, or absent. It gains nothing where the values vary.

`check hosts` now prints its own margins. Its slowest calls wait 2 s by design: a longer retention took 2.0 to 2.4 s of the client's 4, and a tenant's drop up to 3.2 s of 10. Alerts had over 3.7 s of their 6 to spare. On five cores, where the lane has 16, a join saturated the processors and reads timed out.

## Where nodes under the race detector spend their time

An idle cluster of 11 nodes with `--hurry` used 0.6 of a core, and the lane runs up to 27 clusters on nine.

| Cost | Share | Mend |
| --- | --- | --- |
| The scrub looked through a set of all 4,096 groups for each group | 15% when idle, 3.4% of test/contract | It skips empty groups |
| A copy of 4,096 tallies for each comparison | About 1% when idle | The copy is shared until they change |
| Reading the flags of every command at each start | 5.7% of test/contract's first 150 s | Only the named command's are read: 0.6% of the lane. A plain `shardlog version` takes 32 ms for 40 |
| Reading each thread's waits from `/proc` | 0.8% of the lane, 3% when starved | Three system calls for each thread |
| The runtime's monitor thread and scheduler | 35% when idle, 11% of the lane | None: [timer slack was tried](write-path-cost.md) |
| Packages' initialization | 2% of the lane | None |

The rest is flat. No other part of the product has over 6% of the lane, and TLS, compression and summaries are not among its 60 largest costs.

**A wrong guess.** I expected failed passes and tries by value to be the waste in `TestDefinitions/memory`. There were two, and both failed at once.

## A run that showed nothing

The lane `faults` was given five cores, where it has eight, and later nine, while the machine's load average was near 200 and the hypervisor took processors. Each repair took 16 to 83 s, where it usually takes a few, and I stopped the run after 13 faults without a verdict. For 50 s each on those nine cores, a6f719d5 and 76604a7c were equally slow: the median write took 0.3 to 0.6 s on both, and the median read up to 0.4 and 0.5 s. So that points to the machine.

## Two tests that were wrong

A whole run of CI on 81aeed14 failed twice, and a model that wrote neither change found both new forms as strict.

- `TestATableViewIsDroppedOnceAQueryOfItPanics` raised its panic in a fetch, and so could never raise it once the block was cached. Each try now has new events. It passed 20 times under the race detector, and still fails without the product's change.
- The checker judged a restored cluster's answers at the backup's time, though they were given minutes later. That mattered once two of its rules had windows within their aggregates. Each answer now keeps its own `now()`, and the lane's command then passed. [A later check](runs/check-of-rare-paths.md) bounds that `now()` by its call.

## A run on stolen processors

A whole run on e925f319 failed three tests in `race-cluster`. For about six minutes the nodes' logs had stalls of up to a second, which they put down to the hypervisor, and test/contract took 876 s where it had taken 423.

- `TestHostileClients/bombs` got 503 "log unavailable" for a batch of 64 MiB. It is unchanged, and the cause is [SIK1](bugs/sik1-a-slow-parse-used-up-the-logs-time.md).
- `TestMarksAreHiddenAndOutlastCompactionAndARestore` got an empty page from a tail. With `--hurry` a tail's events are kept for 12 s. A pause of 50 s gave the same empty page, with `missed` at 100, which is what the manual promises. Such a tail must now report exactly that, and then pass the same check on a new event.
- `TestHealthyCluster/unusable` saw three alerts under a limit of two, and then the rule went `unknown` for that limit. The limit had been set a moment before, and a change takes a moment to reach a node. The tenant now has it from its creation.

## The round's last run but one

A whole run on bfc8b22c failed three tests.

- `TestDeletesAreExactForLongValuesAndObjects` is [CI17](bugs/ci17-a-pattern-for-the-end-read-all.md).
- `TestViewsAreBuiltFromSlicesWithoutReadingABlock` was wrong. Its set-up was to wait until every query's result was in a slice of all the history, but it also counted results in narrower slices. The build then had to read blocks. On starved cores under the race detector it failed 11 times in 268. The set-up now waits as it was meant to, and the assertions are the same. It then passed 249 times, in 5 of which the old set-up would have gone on early.
- `TestPromises` failed `fresh` under the race detector, 25 s after its last fault, and over a third of its plain reads failed. I was compiling and testing beside it. That is no proof of the cause: other runs on busy cores [failed alike](runs/check-at-the-end-of-the-round.md#what-failed), one of them on the build before [the cheaper cold start](cold-start-cost.md). It is not traced, and nothing was changed for it.
