# BRK6: FETCH FIRST ... WITH TIES dropped tied rows

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test of KN11's fix
- Test: `TestAgainstPostgreSQL/orders_agree` in test/reference
- Cost: none

## How it showed

Of four rows with two spellings of one instant, it gave one.

## Cause

The sort tied the spellings, but the limit compared their bytes.

## Fix

The limit compares as the sort does.
