# ND2: A slow merge kept a removed dataset on full disks

- Status: fixed
- Kind: hang
- Test: `TestASlowJobHoldsUpNoCollection` in internal/compactor
- Cost: none

## How it showed

With [ND1](nd1-quiet-shard-freed-slowly.md) fixed, the full-disk test still failed once, under `-race` with about 17 runnable threads for each core. Half a minute after its dataset had expired, the compactor was still storing merges of it.
In the same run, drops took 49 and 71 s to free the disk, where they usually take 2.

## Cause

A compaction job held its snapshot until it ended, and a snapshot keeps every block of its dataset from being collected. Merges run at the lowest priority and can't be interrupted, so on a busy machine they take minutes, as does the wait behind one.
That this was the cause of that run is inferred from its logs. The test shows the mechanism.

## Fix

Every job releases its snapshot at once, as jobs in the slow queue already did. A live block is never collected, and a job that has lost an input was void anyway.
A block that is missing because it was rightly collected is not set aside as lost. A job that has been overtaken in that way stores no outputs, which would put removed events back on the disks for a moment.
