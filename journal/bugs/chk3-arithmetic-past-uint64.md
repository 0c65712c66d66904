# CHK3: Arithmetic rounded a stored integer past uint64

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAgainstPostgreSQL/long_integers` in test/reference, `TestOnlyNewDeletesComputeExactlyPastUint64` in internal/sql
- Cost: none

## How it showed

For 2^70, `n - 3` was a float, and `n::numeric` kept 15 digits.

## Cause

Only the floats from 2^63 to 2^64 were taken for integers.

## Fix

So are all below 2^128 in size, which covers 128-bit ids. Once stored, an integer can't be told from a float of the same value. So one that is merely nearest to a decimal of 15 digits, such as `1e30`, stays a float. Stored deletes keep the old rule.
