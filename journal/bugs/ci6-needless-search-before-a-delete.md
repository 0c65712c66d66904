# CI6: A delete by a costly pattern timed out in a search that it did not need

- Status: fixed
- Kind: broken promise
- Found by: a run of CI
- Test: `TestAPatternOverTextLeavesNoDoubt` in internal/sql/planner
- Cost: none

## How it showed

`TestNoWrongZeros/long_values` got 503 under `-race` on crowded cores. It came with the fix of SQL1, and was never released.

## Cause

Any call below `IS NOT TRUE` was taken to be able to warn, so the delete was first run as a query.

## Fix

A constant pattern over a field that has only had strings can't, and needs no search.
