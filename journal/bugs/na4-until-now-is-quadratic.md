# NA4: A query with until_now went on for minutes after its timeout

- Status: fixed
- Kind: hang
- Test: `TestBoundingByNowGoesThroughAStatementOnce` in internal/sql
- Cost: none

## How it showed

With 12,000 names of over 63 bytes, a query that had a timeout of 2 s gave no reply, and still used a core afterwards.

## Cause

The rewriting went through the whole text for each long name, and through the whole tree for each level of `WITH`, and can't be cancelled.

## Fix

Each is now one pass.
