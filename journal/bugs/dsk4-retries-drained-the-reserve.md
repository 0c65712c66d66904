# DSK4: A program that kept trying to write drained the reserve

- Status: fixed, from cluster version 4
- Kind: hang
- Found by: a model's outside test
- Test: `TestALogWithoutAnyRoomOutlastsRewritesAndPowerCuts` in internal/log/logserver, and before `finalize`, `TestAProgramThatKeepsWritingGetsLittleOfTheReserve` there
- Cost: on a full disk, each write that needs a new block fails once, and waits for an fsync of the reserve

**How it showed.** Another program filled the log disks, and tried again every 0.5 s. The 22nd delete of 500 bytes got 503, and so did a drop.

**Cause.** The reserve gave up 256 KiB for a write that needed one block, and the program took the rest. The reserve has 1 MiB more than removals need.

**Fix.** It gives up the batch's size, rounded up to a block. If the write still fails, it doubles that each time, up to 256 KiB.

A program that wrote between the two still got what was given up ([CAP4](cap4-retries-without-a-pause.md)). So from cluster version 4 the node gives up nothing, and [writes into the reserve's own file](../writing-into-the-reserve.md).
