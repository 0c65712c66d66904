# CNX6: a banner with dates refused every later log

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestSendNeitherSkipsNorDoublesAFileInSilence` in test/contract, cases `dated_banner` and `sensors`
- Cost: two more bytes for each dated landmark. Among other events, the first 100 lines of a saved file of plain lines pass for a banner even if they are dated

## How it showed

Four lines with build dates, of 5,004, made a log an edited copy. Independent sensors' files were refused by chance. It came with [outlines](inp2-a-joined-or-cut-file-counts-twice.md), and was never released.

## Cause

Two dated landmarks in a row were a piece, however few events they spanned and whatever lay between them.

## Fix

A dated landmark also has a hash of the 16 events that lead up to it, and only extends a piece if those match too. In plain lines, where nothing parses a time, a piece must reach past the file's first 100 lines.
