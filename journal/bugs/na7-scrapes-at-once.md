# NA7: A stranger's scrapes of /metrics took a quarter of a node's memory and all its processors

- Status: fixed
- Kind: crash
- Test: `TestScrapesAtOnceShareAGatheringThatIsNoOlderThanThey` in internal/api
- Cost: a node's /metrics is always in the text format

## How it showed

With several attacks at once, an ingest node passed its budget of 512 MiB. In its heap profile, 129 MB were metrics being gathered for callers without a token.

## Cause

Each request gathered them afresh, and any number could at once.

## Fix

One gathers at a time, and all who were waiting share the text. No scrape gets figures from before it was made.
