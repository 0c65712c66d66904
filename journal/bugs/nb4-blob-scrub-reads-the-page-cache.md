# NB4: The scrub of blobs read only the page cache

- Status: fixed
- Kind: lost data
- Test: `TestTheScrubReadsPastThePageCache` in internal/blob/blobserver
- Cost: every 5 hours, a pass drops the copies that it checks from the page cache

## How it showed

By reading: it is L10 for blob nodes.

## Cause

The scrub used ordinary reads. Where a node's copies fit in memory, all three could rot on disk while every pass found them whole.

## Fix

Every so often a pass drops each copy from the cache before it reads it. The passes between leave the cache alone.
