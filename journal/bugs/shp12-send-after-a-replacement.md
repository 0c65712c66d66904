# SHP12: `send` after `send --replace` saves the same file again

- Status: open, no time
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAFileThatReplacedADatasetIsNotSentAgain` in test/contract, which is expected to fail
- Cost: none

## How it showed

A file of two rows replaced a dataset, and a plain `send` of it then made four.

## Cause

A replacement is a batch without a source, so nothing records that the file is saved.

## Fix

None was tried. `send --replace` could write the file's source afterwards, with no events. But that is a second step, which a crash can part from the first, and a table that is replaced every minute would fill the `sources` quota. So the replacement itself should swap the dataset's file sources.
