# BRK4: The result of greatest or least of a field and a literal sorted as text

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test of KN11's fix
- Test: `TestAgainstPostgreSQL/orders_agree` in test/reference
- Cost: none
- Upgrade: `COLLATE "C"` makes a field text, numbers too. Leave it out to sort them as numbers.

## How it showed

`max(greatest(s, '2000-01-01'))` gave `12:00:00Z`, not `12:00:00.5Z`. `mode()` broke ties by text, and `COLLATE "C"` went by instants.

## Cause

The literal gave the result the type of text. The other two ignored the collation.

## Fix

The result sorts as it was picked. `mode()` takes the collation, and `COLLATE "C"` casts a field to text. A hypothetical `dense_rank` counts instants, as the window function does.
