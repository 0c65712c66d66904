# Review of the fourth fixes

A model that wrote none of the fixes read the changes to existing tests since 97af5763, and ran the doubtful tests' earlier forms on the new code.

## Looser, or changed without need

| Change | Now |
| --- | --- |
| `TestSendersReplayBlindlyAfterAnAcceptedLoss` sent 23 more batches | Needed: the original failed 2 of 20 runs on busy cores, since its deletes now erase 23 of its 26 given-up blocks (NZ2). But 23 of 49 then sufficed. It now waits for that erasure, and so wants 23 of 26 again |
| The receiver in test/alerts let a later, true outage bear out a false notice | Its old check is back, beside the new one. Each was seen to reject a false notice |
| `sendOffset` moved half of every test's sources to cluster version 3 | Only KN19's tests use that. The others have their workloads back, and pass |
| The expected failures of KN19, NZ2 and an edited rule's unnested label gave way to cases that pass | The originals still fail, on what earlier versions wrote. They are expected failures again |
| The two of OPS20 put every shard on guard | Put back, and they pass |
| `TestATailsPinLasts…` wants the opposite after one delete | Left: that is KN14's fix, and the original fails. The pin must still be gone after 9 minutes |
| DRV5's two tests pause their rules, after 2 failures in 20 | Left. The checks are the same, and a drop is not said to be atomic. They no longer have an `unknown` rule. By reading, `untraced` and `unnested` have the same race |

## As strict, or stricter

| Change | Why |
| --- | --- |
| `TestWhatWasGivenUpStaysSoAfterEveryNodeHasRestarted` | The same as at 97af5763 |
| `TestEventsWithIDsCountOnceHoweverTheyAreBatched` | The same as at add03980 |
| `mayHaveExpired` | It excuses a subset of what it did. Unlike 3877280e, it allows that a shortening which got no answer lands late |
| The checker's `unknown_fields` | The default refuses more, and any 400 is a violation |
| `TestARequestWhoseWindowDoesNotFit…`, and those of PRB1, LST3 and IDS5 | Their earlier forms now pass. The expected failures have harder cases |
| `TestAnUnnestedLabelIsErasedWithoutAnAnswer` is gone | Its mock has no fields, so it could never pass. `unnestedLabels` has the case on real processes |
| `TestANodeLearnsWhatOthersHaveStored` | It had required that a quota be passed. `TestTheLimitOnKeysHoldsOnANodeWithoutASurvey` has its exact count |
| `restoreToWhenAFired`, the tests of LED6, rewinds and syslog connections, and the writer's stories | The same steps and checks, and more cases |

## An outside tester's probes

| Probe | Verdict |
| --- | --- |
| P179 | Stricter. Its marker was on no disk even before the fault, so one check had to fail and the other to pass |
| CI10 | Looser: it drops the tenant, where it had deleted the dashboards, and so passes beside the bug that it found (AUD6). Written anew with its first steps, it fails at 3877280e. The first run's refused connections did not come again in 13 minutes, and are unexplained. With AUD6's fix its first round passes, but in the second a delete of events got 503 on the full disks. That was one run, and is untraced |

## Pages that claimed too much

- LST5 was called fixed. A repeat still takes later batches from before `finalize`.
- SHP12 was called fixed. The last of 60 files is still saved twice, without the query scope.
- PRB3's status left out the 2 s that the README had, and NZ2's page the blocks from before ab18a17.

Each has its line in the README, and a test that is expected to fail. No fix was tried. The other pages were read against the README, the index and the changelog, and only some against the code.
