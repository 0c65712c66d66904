# CNX9: No event of a large batch could be exported from a small node

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestABlockThatIsLargerThanMemoryIsExported` in internal/export
- Cost: such a block's deletes are searched for, without its vector. A column that is one page is read and decoded for each piece, and that decoding is not charged.

## How it showed

On nodes of 512 MiB, an export of one event of a 60 MB batch was `query_too_large`, with the advice to make it in parts.

## Cause

An export held a whole block and decoded whole columns, however few rows it wanted.

## Fix

The survey halves a block that does not fit, and reads each piece by its pages, as a block of its own. One stored page must still fit in `query_memory_bytes`.
