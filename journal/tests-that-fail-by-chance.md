# Tests that fail by chance

**The problem.** The suite passed on the machine where it was written, and then failed on CI's in two tests. It has over 700, many on real processes,
so a few that each fail once in fifty runs are enough to make a pass a matter of luck.

## Options

1. *Run a failed test again.* Not tried. It would have hidden every defect in the table below.
2. *Run the whole suite over and over on an overloaded machine,* with 3 to 30 times as many runnable threads as cores. Seven whole runs and seventeen of the tests on real processes found races
   between tests and timers, but each run takes 2 to 20 minutes, so a test that fails once in five runs can still go unseen for an hour.
3. **Also repeat each quick test 10 to 40 times, and any that has failed once some hundreds of times, several copies at once.** Chosen. A single failure from option 2 mostly became a rate within a minute.

## What they found in the product

| Seen as | Rate | Cause | Mend |
| --- | --- | --- | --- |
| `/readyz` was 503 on a healthy log node | Once, on CI | Two logs were without a sequencer for a moment, probably during a transfer. Among thousands of logs that is routine. | A node that was ready stays so for 3 s of an election |
| A disk filled with no warning before | Once, on CI | By the figures: compaction writes its outputs before its inputs are collected, and on a small disk that is more than the fifth at which it warned | The margin is at least what compaction may need |
| A third checkpoint on an idle shard | 4 seeds in 15 runs of the simulation | Views hold snapshots, so their node's pin lagged and was renewed. Renewals called for a checkpoint, which put the pin behind again, for ever. | A held snapshot of an unchanged shard does not hold the pin back. No failure in 50 runs |
| The simulation never ended | Twice in about 150 runs | A query that no view could serve kept asking for the next step, and in virtual time its timer never fired | It waits for four steps at most |
| A gRPC client got `Internal` for a bad token | About 40 of 240 | The proxy cut off the request's body once the node had begun to refuse it, and so lost the trailer. A 429 would have gone the same way, and clients don't retry `Internal`. | The proxy reads the whole refusal first. None in 240 |
| A known token got 503 while the control log was down | Once, on crowded cores | A starved node needs up to 16 s of silence to tell an outage, and a request gave up after 3 | The request waits for it, as it does for late answers |
| A data race as the flow's rows took new strings | Once, in `TestRecoveryByAnOperator` | Readers load 16 bytes of a short text if its capacity allows, and mask the rest, which the appender was writing. `TestATableIsReadWhileItsAppenderGoesOn` reproduces it | A growing table's texts have no spare capacity |
| Goroutines ran with late timers | Once | [The monitor thread's slack](write-path-cost.md) was inherited | Removed |

## What failed

**The first mend of a test that races a timer is usually a weaker test.** Of 59 changes to tests that day, a model's independent review found 13 weaker. Most retried on any error, where only one was legitimate.
They now retry for a named reason, and that was model-reviewed again. One relaxation stays: the balancer may make one late move, which it does in about 2 runs in 100.

**A new file replaced an old one of the same name,** and took the test of every answer against a model with it. Nothing failed. Comparing the lists of test names between two commits shows such a loss at once.

**A wrong guess.** A node that seemed to have a new token and an old limit looked like a hole in the control log. The test had in fact used an old token, and had been mended since it failed. Read the test at the commit that failed.

**A test that used 46 to 53 s of its 60,** `TestEventsDatedAheadAreReadFromTheFlow`, did so only on few cores. A new node's usual rate of queries is zero, so any brisk load was a rush for 45 s, and upkeep waited it out. A rush now holds upkeep back for 16 s at most, and the test takes 14 to 16.

**Half a minute of stolen processors** failed four tests at once under `-race`, at eac0d73, with every process stalling for up to 2.5 s at a time: `TestAPI/commands` (`status` got no answer from one node), `TestAnswersGoByOneRecentDefinitionWhileNodesFail` (a query timed out),
and `TestFeed/epochless` and `TestEachMessageCountsOnceThroughFaults` (the feeder exits if it can't reach Kafka at its start, as documented). Neither they nor the product were changed.
