# LIM2: Dead queries kept a cluster down after a shortage

- Status: partly fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestRequestsThatWaitedInACrowdCostNoWorkIfSendersGiveUp` in internal/httpserver, `TestCallsStayWithANodeThatAnswersSomeThoughItsProbeIsLate` in internal/proxy and `TestAnOverloadDoesNotMultiplyTries` in client
- Cost: during such a storm, a query that has waited 0.4 s to be read gets 429, whatever its priority. Past its budget, the Go client waits for `Retry-After` before it tries another address. Speed at ease was not measured

## How it showed

Nine hosts had half of their cores for a minute. A load balancer dropped and resent all of a node's queries whenever its probe took a second. 25 s after the cores were back, the median alert still took 18 to 30 s.

## Cause

The probe waits in the kernel's accept queue, and each resent query comes on a new connection. Those queues held 1,000 to 4,000 connections, nearly all dead, and a query node served them in order. Only ingest nodes closed dead ones unread. A live query was dropped before its turn came, so up to 30 s of queries went round and round.

## Fix

What has waited long in a crowd costs next to nothing (`httpserver/crowd.go`). Every port closes a connection unread if its sender has left. While that happens, a query node answers the other late requests with 429 before it reads them. That is what ends the storm, since a request with a reply is not sent again. If the senders are patient, nothing is refused.

The product's own callers had the same mistake. The proxy now keeps its calls at a node that has answered any since the late probe began. The Go client's budget of a tenth covered only writes that got 429, and now covers every refusal.

The benchmark's `starve` could not give the cores back once the generator had used up its open files. It now starts the process that does so beforehand.
