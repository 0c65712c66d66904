# NB5: A query node forgot cache files that it had failed to remove

- Status: fixed
- Kind: false comfort
- Test: `TestFilesThatCouldNotBeRemovedAreTriedAgain` in internal/query/blockcache
- Cost: nothing is cached on disk until an earlier process's files are gone

## How it showed

By reading: it is B13 for the query cache.

## Cause

A failed removal, or a failed listing at start, was logged and never tried again. Deleted events in those files stayed until the next start.

## Fix

Both are tried again every 5 s.
