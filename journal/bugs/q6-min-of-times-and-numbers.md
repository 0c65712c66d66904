# Q6: `min` of times and numbers depended on the order of blocks

- Status: fixed
- Kind: wrong answer
- Test: `TestAnExtremeOfMixedTypesIsTheSameInAnyOrder` in internal/engine
- Cost: One more comparison for each value in `min` and `max`.

## How it showed

`min(coalesce(x, time))` gave now a number and now a time. Version 0.1.0 counts a number beside a time as NULL, which hid that example. `min(coalesce(x, coalesce(y, interval '0 s') + time))` still showed it.

## Cause

A threshold that was taken from a time was used to pass over numbers, though every number sorts before every time.

## Fix

The threshold is used only for values of the best one's type.
