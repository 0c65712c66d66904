# Q7: Remembered queries kept their plans, charged as 4 KiB each

- Status: fixed
- Kind: crash
- Test: `TestViewsKeepOnlySoManyLargePlans` in internal/query
- Cost: none

## How it showed

80 queries with lists of 20,000 ids took a node past twice its budget.

## Cause

A plan was kept for 16 minutes and charged the same whatever its size.

## Fix

Mended by later work: views replaced that cache, and charge a plan's real size against a share for each tenant. The reproduction's 300 queries peak at 104 MiB.
