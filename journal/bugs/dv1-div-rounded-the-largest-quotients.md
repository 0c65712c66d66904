# DV1: `div` rounded quotients past 2^1023

- Status: fixed
- Kind: wrong answer
- Test: `TestTheLargestWholeQuotientsAreExact` in internal/sql
- Cost: none

## How it showed

`div(x, -1.5)` of the largest float64 gave a float, though its type is `numeric`. `FuzzGenerated` met it once its grammar had the seven functions that used to join their tables late, which changed what its seeds generate.

## Cause

The conversion of a whole result gave up one bit before the largest float64.

## Fix

The current dialect keeps every digit up to there. The older ones round as they did. The version of saved results rose.
