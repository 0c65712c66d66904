# T4: A block that decoded to 3.6 GB killed query nodes and compactors

- Status: fixed
- Kind: crash
- Test: `TestTextIsChargedByItsDecodedSize` in internal/query, `TestRunsGoByDecodedTextAndByFields` in internal/compactor/plan
- Cost: none

## How it showed

60 events, each with its own field of 60 MB, and a query or delete that named them all.

## Cause

Memory was planned by compressed bytes.

## Fix

Mended by later work: a block's header has its decoded size, by which queries are charged and merges are divided, and `value_bytes` bounds one string ([metering.md](../metering.md)). The query's charge had no test.
