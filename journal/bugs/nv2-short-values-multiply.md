# NV2: A rule's body grew many times over as it was decoded

- Status: fixed
- Kind: crash
- Test: `TestShortValuesAreCountedBeforeTheyAreDecoded` in internal/api
- Cost: A tenant's JSON body, other than events or a dashboard, may have 8,192 values

## How it showed

Rules with `"notify": [1,1,…]` or `[{},{},…]`, 2 MB each and within their tenants' shares, took an ingest node to 623 MiB on a budget of 512.

## Cause

Only a body's bytes were charged. Each element of two bytes became a whole target, and the limit of 16 targets was checked afterwards.

## Fix

The values are counted before anything is decoded. The same attack peaks at 100 MiB.
