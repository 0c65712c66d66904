# CNX10: a file with equal rows counted twice once it was thinned

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestSendNeitherSkipsNorDoublesAFileInSilence` in test/contract, cases `thinned` and `thinned_undated`
- Cost: a log whose dated lines are all in another, and none more often, needs `--allow-overlap`

## How it showed

Less a scattered tenth of its lines, a log with 20 lines a second gave 22,785 events for 12,000. It came with [outlines](inp2-a-joined-or-cut-file-counts-twice.md), and was never released.

## Cause

A filter breaks every run. A sample's mark depends on how often its event occurs, and the digest's check was off for repetitive files.

## Fix

A mark is linear in that count, so the count can be solved for, also in samples of earlier releases. A file that has no sampled event more often than another is taken for that one, thinned. Without times, any shorter log with few kinds of line is like that too. So then the two must have one path, and chance must explain it less than once in 1,000. The digest's check is off only where undated events recur.

An undated log with under about 20 kinds of line, once thinned, still looks just like the next day's.
