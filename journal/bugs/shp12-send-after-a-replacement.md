# SHP12: `send` after `send --replace` saves the same file again

- Status: partly fixed: not before `finalize`, or past about 20 files
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAFileThatReplacedADatasetIsNotSentAgain` in test/contract, where `TestNoneOfManyFilesThatReplacedADatasetIsSentAgain` is expected to fail
- Cost: up to 6,000 bytes for a dataset in its home shard. `send` lists the files before it looks one up
- Format: section 191, from cluster version 3. Until `finalize` the header is ignored
- Upgrade: The files of the `send --replace` that is in force count as sent. To add one a second time, or after a delete, give `--again`.

## How it showed

A file of two rows replaced a dataset, and a plain `send` of it then made four.

## Cause

A replacement is a batch without a source, so nothing records that the file is saved.

## Fix

The replacement's own record carries an origin, which describes its files. The home keeps that until the next replacement or a drop, and lists it with the samples. The first `send` of such a file turns its description into the usual sources, so it is skipped, resumed or refused as any saved file is.

Writing those sources just after the replacement was weighed. A crash could part the two steps, a table that is replaced every minute would fill the `sources` quota, and the files of earlier replacements would pass for saved.

## Limits

An origin is one header, and has room for 15 to 25 files. The others are found only by the query for [excerpts](fs1-a-moved-and-edited-file-counted-twice.md#small-excerpts). A replacement that the home lost and a recovery finished has no origin.
