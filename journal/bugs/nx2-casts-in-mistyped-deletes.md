# NX2: A delete that cast a number to a date erased everything, or nothing

- Status: fixed
- Kind: lost data
- Test: `TestKnownFields/mistaken_deletes` in test/contract
- Cost: none

## How it showed

On a field of numbers, `created::date IS NULL` got 200 and erased every event, and `created::timestamptz < '2027-01-01'` got 200 and erased none. It is [W2 and W3](w2-w3-mistyped-deletes.md) through a cast.

## Cause

Only a string can be cast to a time, an interval or a uuid, and anything else gives NULL. Such a cast did not note that it needs a string, so the check of a delete's types passed it.

## Fix

It does now, and the delete is refused unless it is forced.
