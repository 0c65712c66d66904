# FLO3: Repeating LIKE queries over long text took a query node far past its memory

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestLongTextIsTakenInALittleAtATime` in internal/query. It checks the cut and the answers, and does not measure memory.
- Cost: the blocks that are left over at a cut are decoded twice

## How it showed

Four datasets each took 3,000 stack traces of 4 KB a second, and had one repeating query. A node of 512 MiB passed 1.25 times its budget.

## Cause

An advance sized its batches by rows and stored bytes, and closed segments only between batches. Text that compresses well made one batch hundreds of megabytes.

## Fix

A batch also ends once its decoded text reaches half of a segment's room. The outside script's node then peaked at 471 MiB. A single block is still taken whole.
