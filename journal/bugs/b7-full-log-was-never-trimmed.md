# B7: Log disks that had filled with records were never trimmed again

- Status: fixed
- Kind: hang
- Test: `TestALogIsFreedAfterAnotherProgramTookTheLastByte` in internal/log/logserver, `TestAFullDiskIsFreedWithNoOtherHelp` in test/scenario
- Cost: none

## How it showed

The retention worker was away until the log disks had filled. When it returned, nothing was trimmed.

## Cause

Below its headroom the log refused every record, and a trim needs marks, checkpoints, pins and a release first.

## Fix

[The earlier work](../full-disks.md) refuses records in three steps, and those that lead to a trim last. [B10](b10-others-took-the-logs-room.md) has since made that room the log's own.
The reproduction had gone stale, since a delete's condition now has a limit of 32 KiB. With conditions of 30,000 bytes it holds.
