# A17, L13: A view of the control log could go stale for good, and keep a revoked token good

- Status: fixed
- Kind: security
- Test: `TestARevocationReachesAViewWhoseSubscriptionIsSilent` in internal/control, `TestAnIdleSequencerFindsOutThatItsLogHasMoved` in internal/log/sim, `TestStatusDoesNotCallANodeWithAStaleViewReady` in internal/api
- Cost: each node reads the control log's end once a second, and each idle sequencer confirms its epoch once a minute

## How it showed

A17: a node that was paused while all log nodes were replaced never found the control log again. L13: a subscription stayed parked at a thawed sequencer whose log had moved. Both nodes were ready, and honoured revoked tokens.

## Cause

A view took silence for "nothing has changed", and knew of log nodes only from its first reading of the cluster file and from the control log itself.

## Fix

Every view reads the log's end each second, which a majority confirms, and applies what it finds. When that fails it rereads the cluster file for log nodes, and takes any later state from a few peers, which also works if its own file is out of date. `status` calls a node not ready once its view has gone unconfirmed for 15 s. Idle sequencers audit like followers.

A node that can reach neither the log nor any peer goes on with what it knows, as documented: it is not connected.
