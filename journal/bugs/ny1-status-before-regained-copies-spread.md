# NY1: `status` succeeded the moment that the only copies became readable again

- Status: fixed
- Kind: lost data
- Test: `TestCopiesThatReadAgainAreNotSafeUntilPeersHaveThem` in internal/blob/blobserver
- Cost: after read errors have passed, `status` waits for one more comparison with each peer

## How it showed

In a test written to break the fixes of B2 and B13. One blob node had the only copies of some blobs, and could not read them. When the errors passed, its `unsafe` reason went at once, up to 10 s before its peers fetched the blobs. By the runbook, that node's disk could then be replaced, and it is the very disk that an operator would want to replace.

## Cause

Copies that are flagged as damaged, or lie in a file that was skipped, are left out of comparisons. So the last comparison had found no gap, and nothing but the flags kept `status` from succeeding.

## Fix

The volume notes when a copy or a file last read well again. The node is unsafe until it has finished a comparison that began after that with every peer that shares its groups.
