# CAP4: On ext4, retries without a pause drain the reserve

- Status: fixed, from cluster version 4
- Kind: hang
- Found by: a model's outside test
- Test: `TestALogWithoutAnyRoomOutlastsRewritesAndPowerCuts` in internal/log/logserver, and `TestALogThatOverflowsSurvivesEveryPowerCut` in internal/log/wal
- Cost: the reserve holds the room for the snapshots twice, and shows in `du`
- Format: from cluster version 4, the file `RESERVE` in a log node's folder

**How it showed.** [DSK4](dsk4-retries-drained-the-reserve.md)'s program tried again with no pause, on ext4. In two runs of two, the 12th or the 40th delete got 503, and deletes and a drop still did a minute later. It held on tmpfs, and on ext4 with pauses of 10 ms, though one node had then lost 0.8 of its spare 1 MiB.

**Likely cause.** The reserve is synced between giving up room and the write that needs it, so on ext4 the other program has a whole journal commit to take it. The step doubles after each lost race, until the reserve is empty.

**Fix.** The node frees nothing, and [writes into the reserve's own file](../writing-into-the-reserve.md). That page has the designs that were not built.

Before `finalize` the race remains. The node then heals by itself once the other program is stopped and some room is freed (`TestALogWhoseReserveWasTakenHealsOnceThereIsRoom`).
