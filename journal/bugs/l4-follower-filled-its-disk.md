# L4: A follower with a smaller disk filled it, and could never free it

- Status: fixed
- Kind: hang
- Test: `TestAFollowerWithASmallDiskFreesItself` in internal/log/sim
- Cost: a new message between log nodes; while one node is short of room its logs have one current replica fewer, and `status` fails

## How it showed

One log disk of three filled to the last byte while nothing was trimmed. After the trim it stayed full, and a restart of another node then stopped all writes.

## Cause

A sequencer refuses records only once a majority is short of room, and fed the others regardless. A rewrite must write before it removes. And the trims lay behind entries that no longer fitted.

## Fix

`core/room.go` has the rules.

- A follower that is short of room gets no entries while a majority with room can commit. One that has restarted is fed until it can vote again. If it is needed, it still refuses those that would leave no room for a rewrite.
- The sequencer tells it how far the log is trimmed. It drops that much, rewrites, and catches up by a snapshot.
- A dead voter's room no longer counts when a sequencer decides whether to take a record.
- A rewrite claims its room when it starts, and what arrives meanwhile adds to that. One that only just fits waits for a trim.
- A node measures its disk before it is sent anything, and writes no entries a second time while it is short of room.

The first version had only the follower's refusal. The simulator showed rewrites that ran out of room in 6 of 100 seeds, and the last two rules came from those. It then passed 600.
A node that is too small for what its logs retain says that its disk is full, and is not replaced by itself.
