# RF1: Starved nodes gave healthy storage nodes up for silent

- Status: fixed
- Kind: hang
- Test: `TestAStarvedCallerDoesNotTakeItsOwnDelayForSilence` in internal/rpc, `TestAStarvedClientIsSlowerToTakeANodeForSilent` in internal/log/logclient
- Cost: An ingest node, query node or compactor whose threads wait over 20 times as long as they run takes up to four times as long to give up a peer that really is silent: 6 s for a log node, and 16 s for others.

**How it showed.** In [K9](k9-collapse-of-a-starved-fleet.md)'s run, ingest nodes hung up on log nodes as silent 353 times in 6 minutes, 175 of them in a span with no fault in force.
Blob nodes kept handing copies off, and one was not in sync two minutes after a fault.

**Cause.** Silence is counted in ticks, so that a paused process blames no peer. But in a starved one the ticks go on while the ping waits to be sent, or its answer to be read.
The log's client then sends all that is pending again. A writer puts its copies on stand-ins, which must hand them on, and a blob node is not in sync for 6 s after each hand-off. That this caused the failure to recover is inferred, not shown.

**Fix.** Those ticks are spaced out with the process's own wait for a core, as the query nodes' pings already were. No answer depends on when a peer is given up.
The next run had one such hang-up in its first 4 minutes, and recovered from every fault. Blob nodes still handed off about 1% of their copies, with faults in between.
