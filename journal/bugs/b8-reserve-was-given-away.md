# B8: A full blob node gave its reserve to new writes once its objects had died

- Status: fixed
- Kind: hang
- Test: `TestTheReserveOutlastsTheObjects` in internal/blob/volume
- Cost: none

## How it showed

Retention was shortened on full disks while a producer kept trying. A few batches got in, and then none, with most of each disk dead.

## Cause

On a small disk the reserve is an eighth of the room, and the room was reckoned from free and live bytes. It collapsed when the objects died, and new writes took what reclaiming needed.
The earlier work had made that rare, but the reserve still shrank.

## Fix

Dead bytes count toward the room until they are reclaimed. And reclaiming no longer depends on the reserve: see [B9](b9-freeing-needed-room.md).
