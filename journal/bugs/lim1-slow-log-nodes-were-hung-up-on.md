# LIM1: Clients hung up on slow log nodes, and asked everything again

- Status: partly fixed: the hang-ups are gone, but the case that showed it has not been seen to hold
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

## Runs

These are all the runs of the script that showed it, on five cores of a machine that others kept at a load of 120 to 290. Its log nodes used 0.5 to 0.6 cores at ease, and not 0.37, so the shortage was harsher than the script intends. Its bar is 99% of batches and 85% of queries, and **no starved run met it.**

| Load | Build | Batches not refused | Events saved | Queries answered |
| --- | --- | --- | --- | --- |
| The script's | Before | 5% | 0% | 3% |
| The script's | After, beside another run on the same cores | 20% | 1% | 8% |
| The script's | After | 48%, 56%, 57% | 34%, 45%, 43% | 39%, 46%, 49% |
| Two thirds of the batches and queries | Before | 6% | 5% | 5% |
| Two thirds of the batches and queries | After | 36% | 22% | 45% |
| The script's, with no shortage | After | 100% | 100% | 100% |

In the one run whose logs were read, clients hung up 61 times, where the finder counted 1,195 and 1,902. Waits still grew over the minute. A likely cause is that a log node serves each small frame by itself, and also the calls whose callers have given up. That was not proved.
