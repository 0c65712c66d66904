# DRV3: A quoted array did not take the type of the value sought in it

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAgainstPostgreSQL/quoted_arrays` in test/reference
- Cost: a search warns if no element is of the sought value's type. So the version of saved results rises, and they are made again

## How it showed

`array_position('{500,200}', status)` was always NULL, and `array_remove` removed nothing. `array_append(ns, '7')` added a string to numbers. `greatest(tags, '{a}')` and `SELECT tags … EXCEPT SELECT '{a}'` compared text. None warned.

## Cause

A quoted value took the type of an array's elements, but a quoted array's elements took none. A comparison that failed counted as unequal.

## Fix

A quoted array takes the sought value's type, event by event if that is a field's. What is left of it after `array_remove` by an uncast field is still text. A literal that joins a field's array of only numbers, or only booleans, takes that type. `greatest`, `least` and set operations warn of a field's array beside a quoted one, as `coalesce` does.
