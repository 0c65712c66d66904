# BRK1: A join by a range dropped pairs for which its condition is true

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test of KN11's fix
- Test: `TestAgainstPostgreSQL/orders_agree` in test/reference
- Cost: a join by a range tries every pair if its strings are of mixed kinds and its keys are misordered as text

## How it showed

`ON s >= lo AND s < hi`, with dates as bounds, found none of 72 strings such as `2026-03-21 05:00:00,123`.

## Cause

The index cut by content, while the condition compares a time with other text by bytes.

## Fix

The index cuts by content only if all its keys hold what the bound does. Otherwise it keeps what either order would, or, if its keys are not in the order of their text too, does not cut. A bare date also sorts before the text that begins with it again.
