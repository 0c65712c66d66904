# KN17: A sequencer's wrong verdicts got out

- Status: fixed
- Kind: wrong answer
- Found by: the manual's own list of limits
- Test: `TestAReplicaWithOtherVerdictsIsRebuilt` and `TestALogWaitsForAMajorityOfEqualVerdicts` in internal/log/sim, which now check the writer and the readers of the first spoiled record
- Cost: each append waits for one more round trip between log nodes, with two more messages for each follower and no more fsyncs. An inspection of a busy log may wait as long

## How it showed

In the simulator, a sequencer whose machine was spoiled acknowledged a record with a verdict that no other replica gave. On a real node, a key that bad memory had lost would have had a batch count twice.

## Cause

It answered as soon as it had applied a record. Followers apply it, and compare, only once they hear that it is committed.

## Fix

Clients see a log only through the position at which a quorum has the sequencer's hash of verdicts. The sequencer sends each new commit point at once, and holds back receipts and inspections until the answers come. Reads and the read index end at that position, so they wait no longer than before.
If the sequencer is outvoted, the outcome of what it held back is unknown, and clients send it again. The messages are those of d33a325.

## Limits

A replica that is being rebuilt from the faulty sequencer's snapshot at that moment takes on its state, and agrees with it. With three replicas that is two faulty ones. A state that is wrong, but has changed no verdict yet, is not compared.

## What it cost

`logbench -nodes 3 -shards 64 -parts latency -rate 2000 -duration 2s`, against 17b7f47c in turn, on four cores of a busy machine. There were only two runs of each, so this is rough.

| | Before | After |
| --- | --- | --- |
| Appends for each CPU-second | 2,475 and 3,430 | 2,279 and 3,062 |
| Median, ms | 20.1 and 9.2 | 21.8 and 8.9 |

That is about a tenth more CPU. On loopback the round trip is lost in the noise. Between zones it adds in full.
