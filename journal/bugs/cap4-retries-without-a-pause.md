# CAP4: On ext4, retries without a pause drain the reserve

- Status: open
- Kind: hang
- Found by: a model's outside test
- Test: `TestOpenBugs/DSK4` in test/known is expected to fail
- Cost: none

**How it showed.** [DSK4](dsk4-retries-drained-the-reserve.md)'s program tried again with no pause, on ext4. In two runs of two, the 12th or the 40th delete got 503, and deletes and a drop still did a minute later. It held on tmpfs, and on ext4 with pauses of 10 ms, though one node had then lost 0.8 of its spare 1 MiB.

**Likely cause.** The reserve is synced between giving up room and the write that needs it, so on ext4 the other program has a whole journal commit to take it. The step doubles after each lost race, until the reserve is empty.

**What is left.** The node heals by itself once the other program is stopped and some room is freed (`TestALogWhoseReserveWasTakenHealsOnceThereIsRoom`). Until then it refuses deletes and drops. A file system of its own for the log avoids that.

**Designs that were considered, and not built.** Any room that the node frees can be lost, so it must never free any:

- Preallocating the tail of the current file covers the deletes, but not the rewrite, which begins a new file.
- Renaming the reserve to that new file covers one rewrite. The old files are then freed, and the next rewrite has nothing.
- Zeroing an old file and keeping it as the next reserve closes that. The core must then count two kinds of room, the current file's tail and the spare file, and begin a rewrite when the tail runs out. That also fixes [LED7](led7-a-restart-lost-the-reserve-to-root.md).
