# NA1: Without TLS, whoever took a dead node's port was sent the admin token

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): without TLS, a caller that lacks the cluster file sends its token to whoever listens
- Kind: security
- Found by: a model's test
- Test: `TestOnlyTheNodeThatWasMeantIsSentAToken` in internal/httpserver. Expected to fail: `TestAClientSendsNoTokenToWhoeverTakesAStoppedClustersPort` in test/contract
- Cost: without TLS, one more round trip for each new HTTP connection between the parts of a cluster
- Upgrade: Without TLS, commands with `--cluster` call only nodes of this build or later.

## How it showed

Another user of the machine listens on the loopback port of a node that is down. `status` had a query node send it the admin token, the commands sent it directly, and `up` passed tenants' tokens on to it.

## Cause

Nothing told a node from any other listener. The rpc ports have a handshake, but the HTTP ports had none.

## Fix

On each new connection without TLS, the caller first asks `/v1/node/proof` for an HMAC of a nonce and the node's name under a key derived from the cluster's secret. Nodes, `up`, `host` and commands with `--cluster` do so.

## Why the rest can't be fixed

A client has an `http://` address and a token, and something accepts its connection.

1. The cluster runs, and that is its node, or the operator's own load balancer in front of it.
2. The cluster is stopped, and another user listens there.

curl, a browser and a shipper send the token in their first bytes, having received the same in both: nothing. In the second history no node runs that could prevent it.

The Go client could first ask for a proof that the listener knows the token's hash. But it must go on working with c1638c7 and behind a load balancer, which may answer that question with a 404 or pass it on over another connection. A squatter can send the same 404. A client that refused it would be one that needs an option, and `https://` is that option already.

To make TLS the default would break every `http://` address that the manual has given. The manual says to use TLS on a shared machine.
