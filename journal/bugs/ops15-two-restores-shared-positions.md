# OPS15: Two restores of one backup gave out the same positions

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestTwoRestoresOfOneBackupHaveOtherPositions` in internal/writer
- Cost: none

## How it showed

20 of 20 receipts had positions that an earlier restore had given out.

## Cause

A restore always took the next history.

## Fix

The epoch picks one of the next 1,024, as after an accepted loss. So one pair in 1,024 still meets. Two restores share nothing else to go by, and a wider spread would soon take positions past what a JSON number holds.
