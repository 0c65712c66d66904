# A review of loosened and changed tests

This is model-reviewed, by a model that had written none of the code or its tests. It then wrote the restorations below, which nobody else has read. Each restored test passed 20 times on a machine with several runnable threads to a core. None showed a bug in the product.

## Tests that were listed as looser

| Id | Verdict | What was done |
| --- | --- | --- |
| ADM144 | Was looser, and 36845d6e mended it | A restored cluster's `now()` must lie within its own call. Its planted bug was caught |
| ADM145 | The old test was wrong | It wanted events that a tail no longer keeps. The excuse needs 12 s to have passed and the exact count of missed events, and the next event must still show no mark |
| ADM146 | Was looser | `TestHealthyCluster/limit` lowers and raises `alerts_per_rule` under a rule that fires. It does not time the change, since that is the race that the old test lost |
| ADM147 | Was looser | The case "a repair gets on" is back. It fails if a wait ignores repairs |
| ADM148 | Ends are no longer exact, since they are counted in ticks. But the first rewind was allowed the slack of two | An end may be 20 s late for each rewind, and never early |
| ADM149 | The old judge was wrong | A node that is cut off can't know whether its notice arrived, so it must end it. The excuse needs a cut of over a minute, and CI's cuts are shorter |
| ADM150 | No looser than the lane ever was, with over three times its first load on twice the cores | **Still open:** no run has had all the faults of hosts at full load. That needs 16 quiet cores for 14 minutes. The lane is skipped without root |
| ADM151 | Follows from the tick of 250 ms, and the bound on blocks was halved. But the bound was the product's own constant | The test has the number |
| ADM152 | The product got worse on purpose: a thin stream leaves 1.4M rows to scan, as [its page](../keeping-summaries.md) says. The bounds had slack beyond that | All four are now near the measured counts, which don't vary. The old 700,000 can't be met |
| ADM153 | Was looser, without need | The bound of 16 holds is back, and so is the case of 1,000 batches a second, at the later and stricter share of 0.99 |
| ADM154 | Was looser | `TestMetrics/present` wants a sample of the present in the first answer that is not from before it. A rule's offset has a test of its own |
| ADM155 | Was looser | One bracket past the limit is refused, and the limit itself is not. The old test had failed only because the last token is not judged |

## Planted bugs

| Id | Bug | Result |
| --- | --- | --- |
| ADM157 | A tenant takes over a dropped one's id | Caught by the checker in one run, as "batch 202 of stay 197 was never saved for this tenant". CI does not run it |
| ADM158 | A deposed sequencer is believed without a witness | Caught by the simulator, at seed 29. No check of real processes has caught it |
| ADM158 | A sequencer asserts its lead in spite of its pledge | Caught by the new `TestAWitnessThatAPledgeLeavesOutIsNotBelieved`, as a read of position 35 after 59 was returned |
| ADM158 | A replica testifies in spite of its pledge | It changes nothing. A pledged replica follows only the holder, which the simulator checks as an invariant, so the guard never refuses |

The first guard on pledges had been thought redundant, and is not. The sequencer pledges while the third voter is paused, and is then frozen and replaced on a copy of its disk. The replacement commits with the holder alone. The first process and the third voter then wake, and agree on everything. A first script gave the replacement an empty disk, and caught nothing, since such a disk can't rely on a pledge.

## Tests that changed since fe104f07

| Change | Verdict |
| --- | --- |
| `TestMetrics/once` gave both tries of a write one key | **Looser,** since the key then dropped the repeat before it was stored. Each try now has its own |
| `TestAShortRunIsCheckedAndRight` | Stricter about the kinds of query, which its audit now brings for any seed. The summary's length has a test without chance, and the old bound was wrong about lines above the heading |
| Deletes in test/contract have the harness's patience | Allowed: they inject no fault and assert nothing about time. `TestEveryStepOfADeleteHasItsCallersDeadline` covers the deadlines |
| `TestAVoterStaysUntilEnoughOthersKnowOfTheMove` names voters, where it counted them | As strict. It looks 40 times in place of once, and still catches its planted bug |
| The simulation's drain spares stripped tombstones for a key window | Follows from the contract. The old check is then made in full |
| The checker takes a write that left deleted samples out, and OTLP's count of second editions | Follows from the contract. It judges both what must and what may be left out |
| `TestRulesInPromQL` dates samples 25 s back, and has a key window of 12 s | Follows from the default offset, and from deleted samples staying gone. Retention's test bounds how long the condition is kept |
| Inputs of OTLP's tests, `$externalLabels`, `NaN` in templates, and microseconds on the PostgreSQL port | Follow from the contract, or from what Prometheus does |
| Tests of what version 3 refused or wrote are gone, or use stored records | Follow from the removal of those paths. `TestPositionsThatCannotBePlacedTakeNothing` keeps only a restore, and test/upgrade has the accepted loss with the real c1638c7 |
| The upgrade is from fe104f07, and takes samples throughout | Follows from the release |
| The log client's test awaits the verdict of silence, and no longer a hang-up | Follows from LIM1's fix, with the same times |
| The door's tests, slices, damaged fragments, a dataset's size, and OPN1 and NA9 as plain tests | Stricter |
| The counts of log nodes for many hosts | Follow from the new plan, and are as exact |
| OPN2's expected failure is a plain test with more cases, and `TestSurvivorsAreMovedOnce` counts the second headers | Stricter, and follows from the format |
| The checker's feature `windows`, and its two attacks by PromQL | New. No lane of CI names `windows` |

The other changes up to d472840d are names, moved paths of documents and added cases. The pinned hashes in test/layers were not judged. No lane of CI changed.

The new tests that use real time were read for races, and none was found. Most of them also passed 4 to 20 times under that load.

## From d472840d to 31d70b13

Model-reviewed by reading, by a model that wrote none of them.

| Change | Verdict |
| --- | --- |
| `TestAnExpiryEndsNoDeletesProtection` became an expected failure | Looser. ONC4's fix took back that part of WRI9's |
| `TestBoundsOfPromQL` sends its samples again after 503 "too busy" | Slightly looser, in its setup only. It injects no fault |
| `TestOnlyALongScanComesInInstalments` has a fresh node for each panel | As strict |
| LIM2's script left test/known | It held in 3 of 3 runs on quiet cores, so it can't be an expected failure |
| The restorations of ADM146, ADM147 and ADM153 to ADM155 | They do restore. ADM148's does only in part |
