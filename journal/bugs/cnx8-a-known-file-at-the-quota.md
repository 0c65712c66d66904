# CNX8: at the quota of sources a known file was not resumed

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAKnownFileIsResumedAtTheQuotaOfSources` in test/contract
- Cost: what a file gains at the quota may be known only by its sample

## How it showed

A log that had grown was refused with `quota_exceeded`. It came with [outlines](inp2-a-joined-or-cut-file-counts-twice.md), and was never released.

## Cause

Its longer outline needed more pages, each a new source.

## Fix

A file that is resumed goes without whatever there is no room to note of it: pages, a new path, or new flags.
