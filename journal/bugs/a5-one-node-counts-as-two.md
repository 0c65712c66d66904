# A5: One blob node counted as two copies when a dead host's address led to it

- Status: fixed
- Kind: lost data
- Test: `TestAConnectionIsMadeOnlyToTheNodeWantedAndWithItsSettings` in internal/rpc, `TestPeersAreDialledByName` in internal/node, `TestANodeDoesNotAnswerForAnother` in internal/api
- Cost: the protocol is `shardlog-rpc/4`

## How it showed

Hosts share port numbers. With a dead host's name leading to a live one, a batch was acknowledged on one disk, and `status` called the dead node ready.

## Cause

The handshake proved the cluster, and not the node.

## Fix

Every role dials `name@host:port`, and the handshake's proof covers the name. Calls between nodes over HTTP name the node in a header. Another node refuses both, and the caller shows why in `status`.
