# B18: Large puts that arrived together took the whole reserve

- Status: fixed
- Kind: hang
- Test: `TestLargePutsAtOnceLeaveTheReserve` and `TestALargePutYieldsToANeighbourThatTookTheRoom` in internal/blob/volume
- Cost: one `fallocate` for each large object, under a lock (a file system without it has the object's size written twice); not measured

## How it showed

Five puts of 20 MiB left under 1 MiB of a 64 MiB reserve. It is also why the disk in CI's failing run had only 4 MiB free: three nodes had each stored a compaction's output.

## Cause

Each put looked at the free space before any had written.

## Fix

A large put allocates its file under a lock before writing. It then looks at the free space again, and gives the room back if a node on the same disk has done the same meanwhile.
