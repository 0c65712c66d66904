# HLF3: A log node that could call out, but not be called, kept its shards down

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestALogNodeWhosePortIsBlockedGivesUpItsLogs` in internal/log/logserver, and the faults `log-rpc-in` and `log-rpc-deaf` of `check hosts`
- Cost: about 3% of a log node's processor time, for lone TCP acknowledgements

**How it showed.** With one log node's port blocked, its shards got `shards_unavailable` beside a healthy majority.

**Cause.** Two peers sent on just one of their two connections. If the blocked node had dialled that one, it kept its quorum. [P6](p6-sequencer-out-of-reach.md)'s relay dials the blocked port, and could not help.

**Fix.** Each node sends only on the connection that it has dialled, so a peer is alive only while both ports work. A relay that can't connect drops its own link too. See [half-alive nodes](../half-alive-nodes.md#a-log-node-that-cannot-be-called).
