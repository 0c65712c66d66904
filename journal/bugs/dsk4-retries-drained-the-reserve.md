# DSK4: A program that kept trying to write drained the reserve

- Status: partly fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestAProgramThatKeepsWritingGetsLittleOfTheReserve` in internal/log/logserver. For what is left, `TestOpenBugs/DSK4` in test/known is expected to fail
- Cost: on a full disk, each write that needs a new block fails once, and waits for an fsync of the reserve

**How it showed.** Another program filled the log disks, and tried again every 0.5 s. The 22nd delete of 500 bytes got 503, and so did a drop.

**Cause.** The reserve gave up 256 KiB for a write that needed one block, and the program took the rest. The reserve has 1 MiB more than removals need.

**Fix.** It gives up the batch's size, rounded up to a block. If the write still fails, it doubles that each time, up to 256 KiB.

**What is left.** A program that writes between the two still gets what was given up, and on ext4 that can drain the reserve: see [CAP4](cap4-retries-without-a-pause.md). Only writing into the reserve's own file would close that, as for [LED7](led7-a-restart-lost-the-reserve-to-root.md).
