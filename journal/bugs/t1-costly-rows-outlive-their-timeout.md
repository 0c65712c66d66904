# T1: Costly expressions over one value outlived their timeout and stopped all queries

- Status: fixed
- Kind: hang
- Test: `TestOneRowCanBeCancelled` and `TestOneRowCannotPileUpStrings` in internal/sql
- Cost: none

## How it showed

Eight queries of 200 nested `translate()` over 20 MB.

## Cause

Work was shared and cancelled only between blocks.

## Fix

Mended by later work: every operator and byte is metered, and the meter yields and looks at the deadline ([metering.md](../metering.md)). Of about 300 further hostile statements, those that still ran on were [A12](a12-patterns-with-many-groups.md), [NA2](na2-stars-multiply-columns.md) and [NA4](na4-until-now-is-quadratic.md).
