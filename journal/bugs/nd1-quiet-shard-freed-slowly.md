# ND1: A quiet shard took up to three minutes to free a whole dataset

- Status: fixed
- Kind: hang
- Test: `TestAQuietShardFreesItsBulkWithinAMinute` in internal/retention, `TestAMomentOfRoomDoesNotEndAFullDisk` in internal/blob/volume
- Cost: up to three extra rounds of upkeep for each MiB that a quiet shard removes; a blob node stays degraded for 10 s after its disk was full

## How it showed

`TestAFullDiskIsFreedWithNoOtherHelp/retention` failed in CI with 52 MB of 128 free, two minutes after retention was shortened. No node had logged a refusal in that time.

## Cause

Removed blocks are collected after two or three rounds of upkeep. A shard with under 64 new records has a round once a minute, and an expiry is one record, however much it removes.
Rounds came sooner only while the worker's last checkpoint had been refused. In that run the disk had been filled by a compaction, whose inputs were collected just before retention was shortened. So checkpoints fitted again, and nothing hurried.

The guess had been [B8](b8-reserve-was-given-away.md). It was wrong: the disk held live objects, not dead ones.

To make it happen, run the unchanged test, and from outside pause the retention worker and fill the disk with a file once 58 MB are left. Remove the file and resume the worker when the storage nodes restart.
Of 17 such runs, 2 failed as CI had (48 and 51 MB free), 7 passed after 108 to 120 s, 7 took 69 s and one 20 s. Without any help from outside, 5 of 24 runs took 58 to 70 s and the rest under 22 s.

## Fix

The worker follows how many bytes of blocks each shard removes. From 1 MiB on, the shard has a busy one's rounds until its floor has passed them. So has a shard that already has garbage when the worker first sees it.
The same recipe then took 11 to 20 s in 8 runs of 8.

Two smaller changes go with it. On a nearly full disk, a closed segment that is under half live is rewritten at once, without waiting 30 s for more deaths.
And a blob node goes on reporting a full disk until it has had room for 10 s, since at the brink each collection made `status` succeed for a moment.
