# L6: Zeroed log files were removed without a word

- Status: fixed
- Kind: lost data
- Test: `TestEmptiedNewestFilesAreDamageUnlessACrashCouldLeaveThem` in internal/log/wal
- Cost: none

## How it showed

With the newest three files of each log node zeroed, the cluster served its old log, deleted events included.

## Cause

A start removed every file behind the last batch, though a crash can leave only one.

## Fix

Any file beyond that one is damage to every log, also if the files between are missing. They are kept and the log goes on behind them, so each start sees the gap until a rewrite has recorded it. The loss of the newest file alone still looks like an old copy of the disk, which no single node can tell.
