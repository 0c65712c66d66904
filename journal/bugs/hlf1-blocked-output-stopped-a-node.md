# HLF1: One hung disk silenced alerts, and stalled the healthy hosts

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestBlockedOutputDropsLinesAndCountsThem` in internal/flight, `TestANodeWhoseCallsNeverReturnIsDegraded` and `TestAStorageNodeIsDegradedWhileItsDiskHangs` in internal/node, and the fault `hung-disk` of `check hosts`
- Cost: up to 2 MiB for each process, and a lock around each disk operation. Lines that are still queued at a crash are lost

**How it showed.** One host of three had its disk frozen for 40 s. Up to 44% of the queries through the other two failed, and a third of the rules neither fired nor said `unknown`. The host's nodes stayed ready.

**Cause.** The log client wrote a line under its lock, to a file on that disk. Every call to a log then waited for the lock, past its deadline. The check for a node that is cut off waited for those calls to fail, so it never finished.

**Fix.** Output is queued and written in the background. The check goes by answers alone, and a node that fails it gives up its duties. See [half-alive nodes](../half-alive-nodes.md).
