# BRK3: A window's PARTITION BY merged strings that GROUP BY keeps apart

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test of KN11's fix
- Test: `TestAgainstPostgreSQL/orders_agree` in test/reference
- Cost: none

## How it showed

Three spellings of one instant were one partition.

## Cause

Its keys were compared as those of `ORDER BY` are.

## Fix

They are keys that group, and so go by their text.
