# FXA6: Arrays of `numeric` lost their final zeros

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestPostgres/typed_arrays_and_intervals` in test/postgres
- Cost: none

## How it showed

`{2.50,10.00}` was sent as `{2.5,10}`. In text it came with [CON12](con12-arrays-and-intervals-in-text.md), and was never released.

## Cause

An element with a declared scale was read as a plain number. The encoder of columns also trimmed every numeric, against the manual, as it did in d33a325.

## Fix

It is read exactly, and written with its scale.
