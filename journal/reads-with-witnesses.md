# Reads with witnesses

**Problem.** At 20M events/s, [a query waited 17 ms of its 20 for the log's position](runs/where-the-time-goes.md). A read index is two round trips in a row: the client's to the sequencer, and the sequencer's to a follower. Each of its four messages waits for a processor and for the tunnel, and the two between log nodes also carry a header of 26 bytes for each log node and draw a lone TCP acknowledgement.

## Options

| | |
| --- | --- |
| A lease | It needs clocks, and a paused sequencer would answer from the past. |
| One round for all of a node's logs | Rounds already share frames. It saves bytes, but neither a message nor a round trip. |
| Answer outside the node's lock | A query needs the new records too, and pages are built under the lock. On twelve real hosts, 0.6 goroutines in all nine log nodes were at the lock or inside it, so the lock was not the wait there. On 64 full hosts it was, because its holder waited for a core. Calls to witnesses do pass the turnstile. |
| **The client asks the followers itself** | Chosen. One round trip, the same four messages, and none between log nodes. |

## Why it is safe

The read index needs a majority of the voters that, each at some moment after the read began, had promised no epoch beyond the sequencer's. Then no later sequencer had been elected when the read began, and this one has all that earlier ones showed once its seal is upheld. Nothing in that needs the sequencer to be the one who asks, or the moments to be in any order.

What a round between the nodes also does is compare incarnations, so that a frozen process which has been replaced counts for nothing. So sequencer and witness each hash the epoch, the sequencer and every voter's incarnation, and the client compares the hashes. If they are equal, an exchange between the two would have taught neither anything.

The sequencer claims only in the usual state. With a pledge, outside the voters or before its seal, it runs a round as before. So does a client whose witnesses disagree or are silent, and that round is also what tells a deposed sequencer so.

Two more cases go by rounds, since witnesses made an overload worse: a client with over 32 calls waiting at the sequencer, and one whose witnesses were silent within the last second. On 64 full hosts 17% of reads had asked a second witness, and 6 to 15% then needed a round as well.

The control log keeps its rounds. Its whole crowd shares each, and a witness would take a second connection from every process.

## Checks

The simulator asks every node for testimony, at delays of up to 100 ms, and checks a provisional answer at the moment that it is borne out. All of its tests pass with `SHARDLOG_SIM_WITNESSES=1`, and one set of random worlds always runs so.

| Planted bug | Caught by |
| --- | --- |
| No witness is needed | seed 16 |
| Testimony for another sequencer counts | seed 29 |
| A claim before the seal | seed 8, and the fault checker |
| The hash leaves incarnations out | `TestAWitnessThatWasReplacedIsNotBelieved` |
| A recovering replica testifies | seed 5,250 |
| A claim in spite of a pledge | `TestAWitnessThatAPledgeLeavesOutIsNotBelieved`. Random seeds missed it, and the guard was [wrongly thought redundant](runs/review-of-loosened-tests.md#planted-bugs) |
| Testimony in spite of a pledge | Nothing can, since a pledged replica follows only the holder. The guard stays, since a round has it too |

## Gain

On one machine, at 400,000 events/s on three cores, 97% of reads were borne out by the first witness, 3% by the second, and none needed a round. Log nodes went from 0.203 to 0.196 of ingest's CPU in one profile each, which is within the noise: there a round trip is cheap, and a witness wakes a node just as a round did.
