# SHP12: `send` after `send --replace` saves the same file again

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAFileThatReplacedADatasetIsNotSentAgain` and `TestNoneOfManyFilesThatReplacedADatasetIsSentAgain` in test/contract, and `TestAReplacementThatARecoveryFinishedSaysThatItsOriginIsLost` in internal/dataset
- Cost: up to 6,000 bytes for a dataset in its home shard. `send` lists the files before it looks one up
- Format: section 191, from cluster version 3
- Upgrade: The files of the `send --replace` that is in force count as sent. To add one a second time, or after a delete, give `--again`.

## How it showed

A file of two rows replaced a dataset, and a plain `send` of it then made four.

## Cause

A replacement is a batch without a source, so nothing records that the file is saved.

## Fix

The replacement's own record carries an origin, which describes its files. The home keeps that until the next replacement or a drop, and lists it with the samples. `send` skips, resumes or refuses such a file by that description ([ZAP5](zap5-a-drop-raced-the-send-of-a-replacements-file.md)).

Writing those sources just after the replacement was weighed. A crash could part the two steps, a table that is replaced every minute would fill the `sources` quota, and the files of earlier replacements would pass for saved.

## An origin that is cut short

An origin is one header, and had room for 15 to 25 files. The others were left out in silence. Now each further file gets a brief of 16 bytes, which is enough to skip it, or to refuse it if it has grown. Past about 280 files the origin says that it is incomplete, and so does the home of a replacement that a recovery finished. A plain `send` of an unknown file is then refused, and names `--allow-overlap`.

The new entries are in the old format, whose reader passes over them. A new prefix would have left the last release's `send` with no origin at all.
