# SHP7: `send --replace` saved half a line

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestLookupTables` in test/contract
- Cost: `--replace` waits up to half a second for a file that was just written

## How it showed

A CSV that a program had written as far as `b,12` of `b,12345` replaced a table, with exit 0.

## Cause

Only plain `send` made KN3's check.

## Fix

`--replace` makes it too, and refuses a file that is growing. `--finished` overrides both.
