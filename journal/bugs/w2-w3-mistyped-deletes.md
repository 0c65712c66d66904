# W2, W3: A mistyped delete removed every event, or none

- Status: fixed
- Kind: lost data
- Test: `TestKnownFields` in test/contract
- Cost: none

## How it showed

`usr IS NULL` removed everything, and `userId = 'u7'` nothing. Both said 200.

## Cause

An unknown field was NULL, and a quoted literal only a string.

## Fix

Mended in version 0.1.0, and checked again: a condition that names an unknown field, or a type that a field has not had, is refused unless forced. The dataset's name qualifies a field, and `'7'` matches the number.
