# KN27: `/metrics` needs no token

- Status: open
- Kind: security
- Found by: a model's reading of the manual
- Test: `TestWhatOutsidersLearnOfATenant` in test/contract. Expected to fail: `TestMetricsNeedAToken` there
- Cost: none

## How it showed

Whoever reaches a node's HTTP port can read its metrics.

## Cause

The manual promises that, and scrapers rely on it.

## Why it waits

No promise is broken. No series is by tenant, dataset, rule or token, and routes are labelled by their patterns. The test now guards that. What anyone can read is the nodes' names, their build and their totals, which in a cluster with one tenant are that tenant's.

To demand a token would stop every scraper, and the only one that fits is the admin's, which a scraper should not hold. A token just for metrics is a new feature.
