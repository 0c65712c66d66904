# Full disks

**Problem.** With the blob disks full, dropping a dataset freed nothing. Blobs are collected only below the floor, the floor follows the second newest checkpoint, and checkpoints were refused like any other blob.
Reading the path for the same fault found three more. A full log refused every record, so also the drop and the marks, pins and releases that lead to a trim. Each blob node sized its reserve as if it had the disk to itself.
And a query node's 4 GiB disk cache would take the last byte of a shared disk.

**Options for checkpoints**, settled by argument.

1. *Keep a second reserve for them.* It needs a priority in the blob protocol, does nothing for an S3 quota, and no size is right: the checkpoints of 8,192 shards can exceed any reserve.
2. *A new kind of release that ignores checkpoints.* Readers move their pins only when they see a checkpoint, so it needs a second rule there too, and a new record.
3. *Record the checkpoint without its blob.* Chosen. A checkpoint is only a copy of what the log's replicas hold, and readers already fall back on the log when none can be read. Pins, floor and collection work unchanged, and so do earlier builds.
   The price is that readers who start meanwhile load the log nodes. Real checkpoints replace these as soon as there is room.

**The log** refuses records in three steps as its 8 MiB of headroom goes: those that add, then those by which a tenant removes, and last those of upkeep. With two steps, a tenant's deletes could use up the room that trimming needs.

**The blob reserve** is eight segments, or an eighth of a small disk, where segments shrink to match. A node copies a segment's live records only if as many nodes as seem to share the disk could do the same, since a copy that stops half way frees nothing.
My first rule always allowed for four, and an existing test showed that a node alone on a tiny disk then never reclaimed. After a refusal a node waits for an eighth more room, or a trickle of tiny batches would keep it at the brink, refusing all others.

**Measured** twice, with all ten nodes on one 128 MiB tmpfs and a small producer retrying throughout (`TestAFullDiskIsFreedWithNoOtherHelp`): half of the disk was free and writes were taken 19 s and 15 s after retention was shortened,
and 2.6 s and 2.7 s after a drop under `--hurry`.

**Since then,** the log [holds a real reserve](bugs/b10-others-took-the-logs-room.md) and blob nodes [free room in place](bugs/b9-freeing-needed-room.md), so another program may take the last bytes. Compaction still gets no share of the reserve.
