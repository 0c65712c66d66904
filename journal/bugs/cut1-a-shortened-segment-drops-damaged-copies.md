# CUT1: A restart drops the damaged copies in a shortened segment

- Status: fixed
- Kind: lost data
- Found by: a model's reading of [B9](b9-freeing-needed-room.md)'s last fix
- Test: `TestADamagedCopyOutlivesTheShorteningOfItsSegment` in internal/blob/volume

**How it shows.** A full blob disk without holes is freed by shortening a segment. If the node restarts before that segment is empty, a damaged copy in it is gone, with its intact chunks.
Repair brings it back from any intact copy. So events are lost only if the other copies are damaged too, which is the case that [KN16](kn16-most-of-a-blobs-copies.md) mends chunk by chunk.

**Cause.** The table of contents no longer fits the file's size, so the start scans the segment. A scan takes a record that fails its checks for a torn write.

**Fix.** A start takes from the table the records that begin within the file. Such a segment still counts as unaccounted, since a file can also be cut by damage, and the bytes of a record that was cut in two must be erased.
