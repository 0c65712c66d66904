# NM2: A delete's exact arithmetic could cost a fifth of a second for each event

- Status: fixed
- Kind: hang
- Test: `TestADeleteMayNotKeepDigitsAtAnyCost` in internal/sql
- Cost: a new delete with some hundreds of operators over fractions, or dozens over very long numbers, is refused.

## How it showed

Fifty alternatives like `n::numeric * 1.234567e-300 * … > 1`, each with 60 factors, passed the check of cost and took 211 ms for one event with a long `n`. Every node that applies a delete would pay that, and can't give up.

## Cause

The fix of [NE1](ne1-decimals-in-deletes.md) bounded the operators under one comparison, but neither the comparisons nor the digits of their numbers.

## Fix

`CheckCost` estimates the digits of each step, and refuses a condition whose total would be over about half a millisecond for an event.
