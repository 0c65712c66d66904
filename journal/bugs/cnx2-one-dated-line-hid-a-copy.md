# CNX2: one dated line hid a file's copy

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestSendNeitherSkipsNorDoublesAFileInSilence` in test/contract, case `one_time`
- Cost: none

## How it showed

A log of 1,500 lines with a time only in its first was saved again without that line. It came with [outlines](inp2-a-joined-or-cut-file-counts-twice.md), and was never released.

## Cause

A run had to reach back to a time, and was dull if it would then begin before the file. The lack of the one dated landmark overruled the sample.

## Fix

A run that can't reach a time is the shortest varied one, and none reaches back over 512 events. The sample is [no longer overruled so](cnx1-a-filtered-file-counted-twice.md). In a file that is dated throughout, a piece needs a time, so that a long banner still refuses nothing.
