# KN67: In one run against a mock broker, half of the partitions were unread after 60 s

- Status: no bug found: a broker's refusals give a stall of that shape, which ends with them
- Kind: hang
- Found by: the project's own records
- Test: `TestEachMessageCountsOnceThroughFaults` in test/kafka
- Cost: none

## The try

librdkafka's mock refuses the `SyncGroup` of a member that comes after the leader. `kfake` was made to do so 0, 1, 3, 6 and 14 times running, to the second of two feeders of 12 partitions, with a session timeout of 3 s.

Up to 3 refusals cost under 3 s. With 6 and 14, some partitions were unread for 8 s, and the second feeder joined after 13 and 18 s. It warned of the refusals, and every run ended exact.

`TestEachMessageCountsOnceThroughFaults` also passed 20 runs of 20 beside 30 busy loops on three cores. No stall outlasted its cause. The mock itself was not run again, and the first run's log is lost, so its cause stays unproved.

## The two tests that failed on a stalled machine

Beside those loops `TestKafkaAndSendFillTheGapsOfALoss` passed 4 of 4. The first two took 74 and 90 s, so a far worse stall could use up the two minutes that it gives `send`.

With their processes paused at random for up to 11 s, that test passed 8 times and the other 16. Three more runs were broken, probably by one SIGHUP from the script that paused them: they had started together, and one's feeder ended by that signal.
