# INP9: `--growing` saved half a line

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAGrowingFileGivesOnlyWholeLinesWhereverItStops` in internal/eventfile
- Cost: none

## How it showed

A UTF-16 CSV that stopped within `12345` was saved with `12`, and a log's line was cut at a progress bar's CR.

## Cause

The search for the last line end left UTF-16 out, and took a CR for one where the reader does not.

## Fix

One function says what ends a line for a file's reader and encoding.
