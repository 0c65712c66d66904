# FL1: `percentile_cont` of arithmetic left out the whole results of fractions

- Status: fixed
- Kind: wrong answer
- Test: `TestAnInterpolatedPercentileKeepsWholeResultsOfFractions` and `TestAFieldInAnotherUnitAgreesWithReference` in internal/engine
- Cost: none

## How it showed

Over `x` of 0.5, 1.25 and 2.5, `percentile_cont(0) WITHIN GROUP (ORDER BY x * 2.0)` gave 2.5, with no warning. It came with `numeric`, and so is in no release. A new differential test found it.

## Cause

A formula's whole double precisions are given to the aggregate one by one. That path did not put them in the form that the aggregate takes, and ignored its refusal.

## Fix

They go the way of any evaluated value. The version of saved results rose.
