# KN53, KN74: Tests that failed on crowded cores

- Status: partly fixed. The rest is open, for lack of time
- Kind: flaky test
- Found by: runs of CI and of the checker
- Test: `TestFeed/outage` in test/kafka. What is open has none of its own, since it takes a starved machine
- Cost: none

| Row | Failure | State |
| --- | --- | --- |
| KN53 | `TestFeed/epochless` and `TestEachMessageCountsOnceThroughFaults`: the feeder exited at its start | Fixed by [KN40](kn40-kafka-exits-in-an-outage-at-its-start.md) |
| KN53 | `TestAPI/commands`: `status` got no answer from a stalled node | Open. [ND6](nd6-stalled-node-taken-for-stopping.md) fixed another failure of that test in a stall |
| KN53 | `TestAnswersGoByOneRecentDefinitionWhileNodesFail`: a query timed out | Fixed. The test was wrong: slow answers let its events grow, to 2 million under `-race`, and each new definition had them all read. Now the answers bound them. Another model found it as strict, by four planted bugs, of which both forms miss two |
| KN74 | Seeds 45103 and 131901 failed `fresh` | Open, as [K9](k9-collapse-of-a-starved-fleet.md). Both passed on quiet cores, and were not run again |
| KN74 | Whether the 15 s after a kill of all nodes got worse | Not settled: [K8](k8-checker-under-race-on-four-cores.md) |
| KN74 | Why a delete stalled panels for longer on 332935be | Not traced: [DP1](dp1-a-delete-stalls-panels.md) |

None of them was a wrong answer or a loss. KN53's four came in [half a minute of stolen processors](../tests-that-fail-by-chance.md).
