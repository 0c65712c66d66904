# CAP4: On ext4, retries without a pause drain the reserve

- Status: open
- Kind: hang
- Found by: a model's outside test
- Test: `TestOpenBugs/DSK4` in test/known is expected to fail
- Cost: none

**How it showed.** [DSK4](dsk4-retries-drained-the-reserve.md)'s program tried again with no pause, on ext4. In two runs of two, the 12th or the 40th delete got 503, and deletes and a drop still did a minute later. It held on tmpfs, and on ext4 with pauses of 10 ms, though one node had then lost 0.8 of its spare 1 MiB.

**Likely cause.** The reserve is synced between giving up room and the write that needs it, so on ext4 the other program has a whole journal commit to take it. The step doubles after each lost race, until the reserve is empty.

**What is left.** No fix was tried, since there was no time to test a change to the reserve. Writing into the reserve's own file would close the gap. Until then, stop the other program and free some room, or give the log a file system of its own.
