# KN3: Without `--growing`, half a line of CSV or text was saved

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): a file that was closed in mid-line is the same in every way as a finished one
- Kind: wrong answer
- Found by: the project's own records
- Test: `TestSendSavesNoHalfLineOfAFileInUse` in test/contract. `TestFilesThatSendCannotTellApart/KN3` in test/contract is expected to fail
- Cost: none
- Upgrade: `send` refuses CSV or text that has no last line end and seems to be in use. Give `--growing` or `--finished`.

## How it showed

A writer that buffers its output stops in mid-line for long. `send` saved the cut value.

## Cause

Only growth within half a second showed that a file was in use.

## Fix

On Linux a read lease shows whether any process has the file open for writing. Then nothing is sent without `--growing` or `--finished`. Where no lease can be had, a change within a minute counts as use. Refusing every fresh file without a last line end was rejected, since spreadsheets and scripts write those all the time.

## What no fix can reach

A script writes `n`, `100`, `12` and ends. Another writes the same, closes the file, and adds `3` an hour later. Until then the bytes, the times and the open files are the same, and the first must be saved whole. The next run of `send` names the cut event, and fails.
