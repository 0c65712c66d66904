# UB1: A stopping node reset the connections in its listener's queue

- Status: fixed
- Kind: test
- Test: `TestALameDuckAnswersTheCallsInItsListenersQueue` in internal/api, `TestCallsLeaveACordonedAddress` in client
- Cost: half a second more for each node to stop

**How it showed.** In one of four runs of CI, `TestUpgradesUnderLoad` had a write end with "connection reset by peer" while its host was stopping. The retry counted once.

**Cause,** from reading the code. The Go client ignored cordons, so it stayed on the stopping node, with a new connection for each call. The node closed its listener amid those.
The kernel then resets each connection that is made but not yet accepted, and its client has already sent a call. A node that is short of processors has a longer queue.

**Fix.** The listener is bound to a device that does not exist, so that the kernel refuses new connections and keeps the queue. The node serves that, and waits half a second more for calls.
Dropping SYNs with a socket filter would also keep the queue, but makes a client wait a second to be refused. Before Linux 5.7, and on other systems, the listener is closed once its queue is empty, which can still reset a connection that is made in that instant.

The Go client now moves to its next address when a reply has a cordon, which also takes it off a slow host.
