# Leaving a slow peer

**Problem.** A starved machine answers pings, so nothing took it for dead. By reading the code, it kept three kinds of work:

- Small batches went on to the ingest node that gathers for their shard, whichever node their sender had chosen. So one slow node held up its share of every sender's batches.
- A read that lost to a hedge left its node alone for one second, and then all reads came back. On the reader's own host each of those waits 300 ms.
- New blocks still named it as a home. A put waits only for a majority, but that was then the slower of the other two.

**Options.**

1. *Hedge a forwarded batch,* by saving it here too. The first try could then be told that it is a duplicate, which [was a bug once](joining-batches.md). No.
2. *Pick the quickest peer by an average of waits.* Nodes would disagree about the gatherer, and batches would stop sharing blocks. No.
3. *Eject outliers, as load balancers do* (2d76d91, `rpc/outlier`). Chosen. The nodes still agree: all go on to the shard's second node. A call counts as slow when its limit passes and not when it ends, so a peer that says nothing is left as soon.

The first two were settled by argument. Two rules keep ejection from doing harm. At most a third of the peers are out at once, since a slow log makes every gatherer seem slow, and giving up on forwarding would then add blocks to an overload.
And a peer that has served its time gets one call, not all: my first draft would have sent it 450 ms of traffic every 16 s, which is 3%.

**Measured on a simulated clock,** with a peer that takes a second over each call for a minute (`TestASlowGathererIsLeftAndTakenBack`, `TestASlowNodeIsLeftAndTakenBack`). After the first second it gets about 1% of its batches, puts and gets at most, where it had all of its batches and puts.
It has them all back within 20 s of recovering. **It has not been tried on real machines.** A sender that is itself connected to the slow ingest node is for its load balancer to move.
