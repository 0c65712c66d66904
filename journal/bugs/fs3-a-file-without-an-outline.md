# FS3: an edit of a file that d33a325 had sent counted twice

- Status: fixed
- Kind: wrong answer
- Found by: a model's comparison of both releases on made-up files
- Test: `TestAFileWithoutAnOutlineIsNotDoubled` in test/contract
- Cost: a log with the banner or the few kinds of line of a file without an outline is refused, as d33a325 refused it

## How it showed

d33a325 sent a log with 60 kinds of line. The next `send` saved its second half again, which d33a325 refuses. It came with [outlines](inp2-a-joined-or-cut-file-counts-twice.md), and was never released.

## Cause

The sample and the digest let banners and repetitive files pass, and left those to an outline that such a file lacks.

## Fix

Without an outline they are as strict as they were. A file's own outline is made from its saved events as it is read, so one that is added to itself is found too.
