# RCV8: a CSV that d33a325 had begun, and that had grown, was saved with two types

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAFileThatAnEarlierReleaseBeganWasTypedAsAWhole` in internal/filesource
- Cost: without the query scope, UPG2's file is refused again and needs `--text`

## How it showed

5,000 postcodes were numbers, and the rest text. It came with the fix of UPG2, and was never released.

## Cause

An equal sample passed for an unchanged file, though a few more rows rarely change it.

## Fix

The dataset must also have the file's first row with its present types. A column that is empty in that row is not covered.
