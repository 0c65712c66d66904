# S2, C3, C5: A node that woke after the key window saved old tries again

- Status: fixed
- Kind: wrong answer
- Test: `TestALateTryNeverCountsAgain` in internal/ingest, `TestWhatWaitedToBeAcceptedIsDatedBeforeTheStall` and `TestOnlyConnectionsWithARequestUnderWayStayOld` in internal/api, `TestAProxyPassesOnHowLongARequestHasWaited` in internal/proxy
- Cost: A write that is held up for 2 minutes gets 503, as does an upload that goes on for that long after a stall. After a stall of a second, connections in use are closed. New sections in shard records
- Upgrade: A write that a stalled node has held for 2 minutes (half the key window, if that is shorter) gets 503.

## How it showed

Tries waited in a paused ingest node's sockets or accept queue, at a gatherer, or in `up`. They were repeated elsewhere. When the node woke after the key window they counted again, and deleted events came back.

## Cause

Nothing said when a request had arrived.

## Fix

Every write is dated, and void after its life. The HTTP port notices stalls, and dates from before one whatever may have waited through it. `up` passes its own wait on. See [Time](../../docs/internals/time.md).

Two things differ from the design. A connection that is idle and empty after a stall is cleared, or a busy machine would have refused first tries on kept-alive connections minutes later. And a life is at least 15 s, for the same reason.
A try that is held up outside the cluster is NT1.

The effect on throughput was not measured, since no quiet machine was to be had. A request takes a few more locks and clock readings, and no further call or fsync.
