# B10: Whatever shared a log node's disk could take the room that freeing needs

- Status: fixed
- Kind: hang
- Test: `TestALogIsFreedAfterAnotherProgramTookTheLastByte` in internal/log/logserver
- Cost: each log node holds 5 MiB of its disk, plus the size of its state
- Upgrade: each log node holds 5 MiB of its disk, plus the size of its state, in an open file without a name, which `df` counts and `du` does not

## How it showed

On one file system, blob nodes filled the log's headroom, and retention could then not even be shortened.

## Cause

The headroom was only a number in the log node's own sums. The earlier work kept blob nodes further off, but not on a very small disk, nor once the log's state had outgrown their reserve, and other programs not at all.

## Fix

A log node holds a real reserve, large enough for removals and then a rewrite. It counts as free for every record but those that add, and is given up in steps when a write finds the disk full.
The file has no name, so that no copy of the folder includes it and no stored format changes. The price is that it goes with the process: the next start takes it back if the room is still there.
