# T10: Blocks with too many field names to merge were rewritten for ever

- Status: fixed
- Kind: hang
- Test: `TestFullBlocksAreNotMergedAgain` in internal/compactor/plan
- Cost: none

## How it showed

16 such blocks were merged, split and merged again.

## Cause

The plan did not know that an output could take no more.

## Fix

Mended by later work: such an output is marked as full ([metering.md](../metering.md)).
