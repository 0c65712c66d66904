# NA1: Without TLS, whoever took a dead node's port was sent the admin token

- Status: partly fixed: a client with only a URL and a token still needs TLS
- Kind: security
- Found by: a model's test
- Test: `TestOnlyTheNodeThatWasMeantIsSentAToken` in internal/api. Expected to fail: `TestAClientSendsNoTokenToWhoeverTakesAStoppedClustersPort` in test/contract
- Cost: without TLS, one more round trip for each new HTTP connection between the parts of a cluster
- Upgrade: Without TLS, commands with `--cluster` call only nodes of this build or later.

## How it showed

Another user of the machine listens on the loopback port of a node that is down. `status` had a query node send it the admin token, the commands sent it directly, and `up` passed tenants' tokens on to it.

## Cause

Nothing told a node from any other listener. The rpc ports have a handshake, but the HTTP ports had none.

## Fix

On each new connection without TLS, the caller first asks `/v1/node/proof` for an HMAC of a nonce and the node's name under a key derived from the cluster's secret. Nodes, `up`, `host` and commands with `--cluster` do so.

## What remains

curl, a browser or a shipper sends its token in its first bytes, and a stopped cluster runs nothing that could stop it. For those no fix is possible without TLS. To make that the default would break every `http://` address that the manual has given.

The Go client and the commands could ask a node to prove that it knows their token's hash, and PostgreSQL clients could insist on SCRAM. Both are new features, and wait. No promise is broken: the manual says to use TLS on a shared machine.
