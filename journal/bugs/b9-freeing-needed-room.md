# B9: A blob node without room could not free its half-dead segments

- Status: fixed
- Kind: hang
- Test: `TestRoomIsFreedWithoutAnyRoom`, `TestRoomIsFreedWithoutADeadPage`, `TestACrashWhileFreeingWithoutRoomLosesNothing` and `TestRoomIsFreedWithoutAnyRoomOrHoles` in internal/blob/volume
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

A file system without holes still depended on the reserve. It can shorten a file, so the steps now go from a segment's end to its start on every file system, and without holes each step's room is freed by cutting the file.
A shortened segment no longer fits its table of contents, so a restart scans it, as every release does with such a one. No format has changed. Erasing skips the dead records beyond the cut, whose zeros would have taken the room again.

A program that takes every byte as it is freed takes the ballast's too. The node could gain no room beside such a program in any case, and it still erases, which needs none.
