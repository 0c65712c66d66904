# KN27: `/metrics` needed no token

- Status: fixed
- Kind: security
- Found by: a model's reading of the manual
- Test: `TestMetricsNeedATokenBeyondLoopback` in internal/proxy, `TestWhatOutsidersLearnOfATenant` in test/contract
- Cost: a scrape with a tenant's token makes one more call to a query node
- Upgrade: give a token to scrapers that reach the public port of `host` or `up` from another machine or container

## How it showed

Whoever reached a host's public port could read its nodes' names, build and totals. In a cluster with one tenant, those totals are that tenant's.

## Cause

The manual promised that `/metrics` needs no token.

## Fix

On the public port, a caller from beyond loopback needs a token. Any tenant's will do, with any scope, since a scraper should not hold the admin's, and no series is by tenant, dataset, rule or token.

Metrics matter most in an outage. So the port checks the admin token itself, and while no query node answers, it goes by the nodes' last verdict on a tenant's.

The nodes' own ports stay open, as scrapers inside the cluster's network rely on. A load balancer on the same machine calls from loopback, so it must not pass `/metrics` on.
