# M4: `status` succeeded while logs were a replica short

- Status: fixed
- Kind: false comfort
- Test: `TestLogsAreUnsafeUntilARemovedVoterIsReplaced` and `TestTransfersOfLeadershipAreNotCalledUnsafe` in internal/log/sim, `TestStatusTakesAStorageNodesWordOnlyByTheCurrentList` in internal/api
- Cost: operators wait for repair and for moves
- Upgrade: `shardlog status` also fails while data is short of copies or still moving, as after `node add` or `node drain`. Its `WAIT` lines say why.

## How it showed

A dead log node was removed, `status` exited 0 at once, and the next step of the runbook took the majority of most logs.

## Cause

Each node reported only on its own replicas, and `status` added up readiness.

## Fix

A log node reports as `unsafe` any log of its own with a voter that is silent, catching up or no member, or whose voters are not where they belong, and any log that belongs on it and has not come. All voters report, so nothing is missed between two sequencers, and a transfer of leadership changes nothing (K2). `status` fails on that, and on a storage node with an old list of members. `/readyz` is unchanged, since such a node serves.
