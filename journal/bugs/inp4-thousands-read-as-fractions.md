# INP4: With semicolons, 1.234 was read as a fraction

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAPointThatMayGroupThousandsIsNotGuessed` in internal/eventfile
- Cost: none
- Upgrade: `send` asks for `--decimal point` or `--decimal comma` if all points in a CSV with semicolons may group thousands.

## How it showed

Counts of 987, 1.234 and 12.500, as a German spreadsheet groups them, summed to 1000.734.

## Cause

A column whose cells were all plain numbers was taken as such, although each could also be read with a decimal comma.

## Fix

If no cell of the file shows its decimal mark, such a column needs `--decimal` where grouping is likely: with semicolons, or if 12.500 stands beside 987. Other files keep their fractions, since programs write three decimals all the time. With tabs or bars they get a warning.
