# KN10: A weight that is not a whole number counted as 1

- Status: fixed
- Kind: wrong answer
- Found by: the project's own manual
- Test: `TestDefinitions/weights` in test/contract
- Cost: one such event refuses the weighted queries that count it
- Upgrade: A query or rule that counts an event whose weight is 0, negative, a fraction or no number is now refused: derive a whole weight, as by `greatest(round(rate::numeric), 1)`.

## How it showed

A sample rate of 2.5 or 0.01 counted once, with a warning that no dashboard shows.

## Cause

The caveat only warned.

## Fix

It refuses, and names derived weights that would do. 0.01 may be a rate or a probability, and counts and ranks are whole, so no one reading is right.
