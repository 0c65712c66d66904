# CLI1: A cast got a number past a delete's guard

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestNoWrongZeros/doubtful_deletes` in test/contract
- Cost: none
- Upgrade: If a delete of d33a325 compared a field of mixed types with a cast or computed number, repeat it with the number quoted.

## How it showed

An unforced delete of `user_id = 7::bigint` got 200, and left the events with `"7"`.

## Cause

The search for missed events rewrote only comparisons with a bare number.

## Fix

The binder already says which fields are used as numbers. The search reads those as numbers wherever they stand, so the form of the other side no longer matters.
