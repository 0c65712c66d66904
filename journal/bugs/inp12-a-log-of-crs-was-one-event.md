# INP12: A log with only CRs became one event, and amounts became text, in silence

- Status: fixed
- Kind: wrong answer
- Found by: a model's test with samples saved in other forms
- Test: `TestLines` and `TestCSVTypesGoByColumn` in internal/eventfile
- Cost: none

## How it showed

Six lines that ended in CRs were saved as one `body`. A column of `$10.5` and the like was text, with no warning.

## Cause

A CR alone ends no plain line, because progress bars write those. A warning of text needed some plain numbers in the column.

## Fix

Plain text with CRs and no LF is refused by name. Such a column is still kept as it is written, and gets the warning.
