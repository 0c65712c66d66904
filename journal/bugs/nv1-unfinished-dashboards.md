# NV1: Unfinished dashboards filled an ingest node's memory

- Status: fixed
- Kind: crash
- Test: `TestADashboardsBodyCountsAgainstItsTenant` in internal/api
- Cost: none

## How it showed

Up to 900 `PUT /v1/dashboards/NAME`, each with all but the end of a body of 2 MB, took an ingest node past 1 GiB on a budget of 512 MiB.

## Cause

It is [A13](a13-unfinished-query-bodies.md) by another route. A dashboard is kept as it is sent, so its handler read the body itself, and passed by the tenant's account.

## Fix

It reads through the account, as every other JSON call does. The same attack peaks at 155 MiB.
