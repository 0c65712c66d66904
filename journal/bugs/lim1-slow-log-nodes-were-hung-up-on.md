# LIM1: Clients hung up on slow log nodes, and asked everything again

- Status: partly fixed: nearly all hang-ups are gone, and its script held in 8 of 9 runs on quiet cores
- Kind: hang
- Found by: a model's outside test
- Test: `TestASlowNodeIsAskedNothingTwice` and `TestASilentNodeIsLeftOnceThereIsABetterWay` in internal/log/logclient
- Cost: fail-over from a paused sequencer takes one more round trip, and at most a beat of 250 ms. Leaving a connection that the network has lost, or taking a relay, takes 0.5 s longer. Each silence costs the node one handshake

## How it showed

Six log nodes were left two fifths of the processor time that they use at ease. That is enough for every batch, since blocks grow as the log slows. But 54 to 87% of events were saved, and with a little less time 6%.

## Cause

A client closed its connection after 1.5 s of silence, and sent every waiting call and some thousands of subscriptions to other nodes. Those redirected them back. The slow node had to serve all of it again, so it was silent for longer, and the next client hung up.

## Fix

Silence may cause a cheap question, but never a repeat of work (`logclient/silence.go`). The connection stays until there is proof that something else would do better:

- At each beat the client asks another replica for the end of one log that waits at the silent node. If that one answers as the sequencer, the node has been replaced.
- It dials a second connection, directly or else through a relay, and pings on it. If that is answered and the first stays silent for 0.5 s more, the network has lost the first, and the second takes its place.

After 10 s it hangs up anyway, which bounds what piles up for a node that nothing replaces.

## What was not chosen

- **Waiting 10 s** cures the loop too, but makes every fail-over from a paused node take that long.
- **The question alone** does nothing for a client that is cut off from a sequencer which its peers still hear. It would reach the relay after 13 s, and not after 5.
- **Asking the kernel** whether the ping was acknowledged tells a cut from a slow process at no cost, but not behind a TCP proxy.

## Runs on an overloaded machine

These are the first runs of the script that showed it, on five cores of a machine that others kept at a load of 120 to 290. Its log nodes used 0.5 to 0.6 cores at ease, and not 0.37, so the shortage was harsher than the script intends. Its bar is 99% of batches and 85% of queries, and **none of these starved runs met it.**

| Load | Build | Batches not refused | Events saved | Queries answered |
| --- | --- | --- | --- | --- |
| The script's | Before | 5% | 0% | 3% |
| The script's | After, beside another run on the same cores | 20% | 1% | 8% |
| The script's | After | 48%, 56%, 57% | 34%, 45%, 43% | 39%, 46%, 49% |
| Two thirds of the batches and queries | Before | 6% | 5% | 5% |
| Two thirds of the batches and queries | After | 36% | 22% | 45% |
| The script's, with no shortage | After | 100% | 100% | 100% |

In the one run whose logs were read, clients hung up 61 times, where the finder counted 1,195 and 1,902. Waits still grew over the minute. A likely cause is that a log node serves each small frame by itself, and also the calls whose callers have given up. That was not proved.

## Runs on quiet cores

The unchanged script ran on a virtual machine of 32 cores that ran nothing else, four scripts at a time, each on its own six cores. The release and the newer builds took turns, in two series of three rounds. The busy loops took 83 to 86% of the log nodes' core. No run had a wrong answer or a node that ended. Hang-ups were counted only in the second series.

**The release, fe104f07, held in 9 of 15 runs, and the fix, as of 6084a581, in 8 of 9.** The trial, which is described below, held in 6 of 6. The control held in all three runs of the release and all three of the fix.

| Series and round | Build | Verdict | Batches not refused | Events saved | Queries answered | Back in | Hang-ups |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, 1 | Release | Fails | 18.5% | 4% | 7.0% | 13 s | |
| 1, 1 | Fix | **Fails** | 98.8% | 93% | 91.3% | 0 s | |
| 1, 2 | Release | Holds | 99.2% | 90% | 95.1% | 1 s | |
| 1, 2 | Fix | Holds | 100% | 94% | 94.5% | 0 s | |
| 1, 3 | Release | Holds | 100% | 94% | 98.2% | 0 s | |
| 1, 3 | Fix | Holds | 100% | 99% | 99.9% | 0 s | |
| 2, 1 | Release | All four fail | 27.2, 66.9, 24.9, 60.3% | 23, 65, 12, 55% | 27.9, 65.9, 20.4, 55.0% | 13, 11, 13, 13 s | 1,545, 1,303, 1,873, 1,253 |
| 2, 1 | Fix | Both hold | 99.4, 99.9% | 97, 94% | 93.3, 93.7% | 2, 1 s | 8, 1 |
| 2, 1 | Trial | Both hold | 100, 99.9% | 93, 93% | 98.6, 94.9% | 2, 2 s | 0, 0 |
| 2, 2 | Release | The third fails | 99.7, 99.7, 94.9, 100% | 88, 96, 81, 97% | 97.4, 94.5, 90.1, 99.8% | 0, 0, 4, 0 s | 344, 376, 482, 117 |
| 2, 2 | Fix | Both hold | 100, 100% | 95, 96% | 91.2, 99.6% | 0, 0 s | 0, 2 |
| 2, 2 | Trial | Both hold | 100, 100% | 98, 95% | 99.6, 98.7% | 0, 0 s | 0, 0 |
| 2, 3 | Release | All four hold | 100% each | 99, 98, 101, 99% | 99.9, 99.7, 99.9, 100% | 0 s each | 126, 101, 13, 34 |
| 2, 3 | Fix | Both hold | 99.6, 100% | 94, 97% | 89.7, 97.9% | 0, 0 s | 0, 0 |
| 2, 3 | Trial | Both hold | 100, 100% | 101, 97% | 100, 99.7% | 0, 0 s | 0, 0 |

These runs prove less than they seem to. All five collapses of the release came in the first run of a series, and no newer build ever ran first. In the first series the host also kept the machine waiting for 89 processor-seconds in that run, for 13 in the run that the fix failed, and for under 5 in the others. On these cores the script's shortage is at the edge of what the release bears, and where the release held, the fix answered no more queries than it did. What is clear is that hang-ups fell from 13 to 1,873 in a run to at most 8.

## The next step

The fix differs from the finder's trial, which only asked the other replicas, by its second connection. That costs a starved node a handshake for each silence. A slow node can also answer a fresh connection before a busy one, and the client then repeats all of its work. This caused 8 of the 11 hang-ups that were left.

The trial dials no second connection to a node that has ended a silence by speaking in the last 30 s, since that node is slow and not cut off. It takes a time in `node`, which `receive` sets and `askAbout` reads. Side by side with the fix, it left no hang-up, and answered 94.9 to 100% of queries (median 99%) against 89.7 to 99.6% (median 93.5%). Those ranges overlap, and it is not proved that this caused the one failed run.

The trial is not in the product. A client that is cut off from a node soon after that node was slow would wait 10 s before it tried another route, and it has no test and has not been through the simulator or the fault checker. Give that case a shorter bound first.
