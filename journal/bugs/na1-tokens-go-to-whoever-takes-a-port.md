# NA1: Without TLS, whoever took a dead node's port was sent the admin token

- Status: fixed
- Kind: security
- Test: `TestOnlyTheNodeThatWasMeantIsSentAToken` in internal/api
- Cost: without TLS, one more round trip for each new HTTP connection between the parts of a cluster
- Upgrade: Without TLS, commands with `--cluster` call only nodes of this build or later.

## How it showed

Another user of the machine listens on the loopback port of a node that is down. `status` had a query node send it the admin token, the commands sent it directly, and `up` passed tenants' tokens on to it.

## Cause

Nothing told a node from any other listener. The rpc ports have a handshake, but the HTTP ports had none.

## Fix

On each new connection without TLS, the caller first asks `/v1/node/proof` for an HMAC of a nonce and the node's name under a key derived from the cluster's secret. Nodes, `up`, `host` and commands with `--cluster` do so. A client that has only a URL and a token has nothing to check against, and still needs TLS for that.
