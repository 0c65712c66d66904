# Review of the tests that changed from 8d5259aa to 4937398f

Model-reviewed, by reading only. That model wrote none of the changes, and ran none of these tests. No fault test's workload or seed changed. One's timeout rose through a shared helper, and 8a3345fa put it back. Four changes ask for less than before, and are marked **looser**.

| Change | Verdict | Why |
| --- | --- | --- |
| `TestLateFiringsAreEndedInARealAlertmanager`, a fault test | Was wrong, and is now stricter | It waited for a state that the watchdog may rightly end first. Its waits and expected alerts are the same, and the restarted query node must now do the work. The watchdog's ending of late firings was covered only by chance, and is not covered here. |
| The checker's judge of samples | Was wrong, and is as strict for the new promise | It demanded FLT3. What a delete surely took must still be left out, and nothing else may be. Where a count can't tell which samples were left out, a read need not have them. No run requires that a new matching sample was saved, and no planted bug restores FLT3. |
| `--require` of the wide runs: polled shards in place of turns | As strict for the default path, **looser** for turns | Turns remain for over 16 shards that a poll leaves, and no run now proves that it reached them. `query_wide_turns_total` is no longer collected. Polls have a new planted bug. |
| The lane `race-cluster`, with 18 tests at a time in place of 27 | Same assertions, **looser** in crowding | Its tests, those with faults too, have fewer neighbours. That load was incidental, and `race-starved` is unchanged. A pass there is no evidence for the fix of CI18. |
| `harness.Parts` in 18 tests | As strict | No assertion changed, and failures still reach the parent. At most four subtests share a cluster at once. |
| The contract's PromQL helpers wait 120 s in place of 30 s | **Looser** | They would no longer catch CI18. A unit test now bounds its work and allocations. `deadlines` keeps its limit. But `TestSamplesAreRestoredAndAMissingShardIs503` kills a blob node and then asks through them, so **a fault test's limit rose**. That test was not wrong, and its queries have 30 s again. |
| The contract's `saveSeries` retries any 503 with "again shortly" | **Looser**, in set-up | It now hides passing refusals for memory too, in `TestBoundsOfPromQL`. It still needs 204 in the end. |
| reach_test.go and its simulated cluster | As strict | `widest` leaves out only the new checking query, which `TestNoAlertBeginsFromMoreThanAWindow` covers. The test of a replaced dataset expects the same. |
| The expected failures of FLT3 and WRI9 | Stricter | They must now pass, and have more cases. |
| The scripts of LST1 to LST4 | Rightly gone | They were expected failures. Unit tests and simulations stand for them, so CI has no such case on real processes. |
| Table views: three test files, one further test, 10 planted bugs, one required path, and TAB4's script | Rightly gone | Their feature was removed. |
| `TestAnAlertThatIsTakenOverGetsItsTurnShortlyBeforeItIsDue` | Rightly gone | So is that timing. The new order of builds has tests. |
| The tests of a heap's goal | As strict, for a new policy | They still demand exact figures. |
| Five planted bugs with new anchors or arguments | As strict | They plant the same faults. That of a block without a tombstone now takes samples' too, and its author did not run it. CI runs none of the five. |
| The pinned formats and layers | As strict | No stored fixture changed. A delete's sections are put in order directly, and sums are decoded later. |
| takeover_test.go, the door's rig, the table of shown times, changed signatures, and the scripts' private network | As strict | They have the same steps and assertions, or more. |
| Builds with `-pgo=off` | As strict | CI's plain binary has the profile. The race binary, planted bugs and the upgrade tests' linked builds lack it. |
| `bench/fleet burst` | Stricter | It has two new verdicts on small tenants' p99, and the same defaults. |
| `bench/variables` | Stricter by default | A panel counts as served only from 50% coverage, so that share can't be compared with earlier ones. `--no-check` skips the late events, the deletes and the comparison with scans, so its figures must say so. |

## New tests that could fail by chance

| Test | Risk |
| --- | --- |
| `TestDeletesThatComeFasterThanTheLogsTakeThemAreRefusedEarly` | It failed once. Its time is virtual, so the goroutines' order decides, and not the machine's speed. 40936a63 fixes a cause that fits. |
| `TestAWideQueryPollsItsLogsAndNamesOnlyTheShardThatIsDown` | Low. It needs all 64 shards polled within 2 s of real time. |
| `TestAPanelInInstalmentsWishesForItsTable`, `TestNewPanelsOverManyRowsDemandSummaries` | Low. They wait for at most 20 s of real time. |
| `TestNoQueryFailsDuringATakeover` | One 429 or 503 fails it, so it needs quiet cores. It runs only with `SHARDLOG_FULL=1`. |
