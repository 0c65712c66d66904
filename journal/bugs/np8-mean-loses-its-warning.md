# NP8: An `avg` from a view lost a warning that a scan gives

- Status: fixed
- Kind: wrong answer
- Test: `TestAMeanWarnsAlikeAfterItsOnlyFractionIsSubtracted` in internal/engine
- Cost: none

## How it showed

Once the only fraction was deleted, `avg` of integers past 2^53 had the same value from a view as from a scan, but not the warning that it was rounded.

## Cause

The warning went by whether all addends were whole, which a subtraction did not keep up for a mean.

## Fix

When a subtraction is unsure whether a fraction is left, the rows are scanned again for a mean, as they were for a sum.
