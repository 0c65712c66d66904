# B9: A blob node without room could not free its half-dead segments

- Status: partly fixed: open on a file system without holes
- Kind: hang
- Test: `TestRoomIsFreedWithoutAnyRoom`, `TestRoomIsFreedWithoutADeadPage` and `TestACrashWhileFreeingWithoutRoomLosesNothing` in internal/blob/volume. Expected to fail: `TestRoomIsFreedWithoutAnyRoomOrHoles` in internal/blob/volume
- Cost: segments may have holes; up to 2 MiB of each blob disk
- Format: the file `BALLAST`, which d33a325 ignores

## How it showed

Two thirds of the data on full disks were dropped. Each node began a rewrite that took its last byte, and stayed full.

## Cause

A segment was freed only by copying its live records and removing it. The earlier work began no copy that did not fit, but then a node whose reserve something else had taken freed nothing at all.

## Fix

Without room to copy, a node punches holes between the live records, which needs none. It then moves the rest a thirty-second of a segment at a time, and punches each step once its copies are durable.
Erasing punches holes too, since zeros would fill them again. A record that can't be read is stepped around. After a power cut a name may have both its new record and a hole, and a read that merely fails at start no longer decides for the hole.

If the last byte was gone and no whole page of any segment was dead, there was still nothing to start from. So a node keeps a file `BALLAST`, which outlasts its process, and empties it when the first step does not fit.
Steps shrink to the room that there is, and each frees at least what it took. The file is made again once twice the reserve is free.

Two limits remain. A file system without holes depends on the reserve, as before. And a program that takes every byte as it is freed takes the ballast's too.
