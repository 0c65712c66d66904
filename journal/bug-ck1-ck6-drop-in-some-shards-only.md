# CK1, CK6: After an accepted loss or a restore, dropped events stayed in some shards for good

- Status: fixed
- Kind: wrong answer
- Test: `TestADropReachesTheShardsThatLackIt` and `TestRepeatsAfterAnySetbackTakeNoLaterBatch` in internal/writer, `TestAShardThatIsBehindADropIsReadAgain` in internal/backup
- Cost: New sections in shard records (34 and 36). A backup that races a drop or a change of width, and finds no consistent cut, reads the shards that are behind again, twice at most, and homes up to 16 times more
- Upgrade: Earlier backups are restored by the new rule too. A cluster that an earlier build has restored or reconciled keeps any such events: drop the dataset again, under a new key

**How it showed.** In the check from outside. A dataset's home shard had a finished drop, and another shard had lost its copy, or was backed up just before it. Queries showed the dropped events,
the drop's repeat succeeded and removed nothing, and the next dataset of that name inherited them.

**Cause.** Reconciling and restoring both kept every block that they found, and took blocks outside a home that knew of none for a dataset that had been created since.

**Fix.** Both now finish the last drop that any shard knows of (`internal/shard/drops.go`). A shard takes no batch of the next dataset before its settings have the drop, so one whose settings are
older holds only dropped events, and is cleared. Their keys stay, so those batches are duplicates if they are sent again. A drop that was under way is finished on the spot, since a worker that did so later would take the batches that had been sent meanwhile.

A backup that finds no consistent cut also reads a shard again if another shows that it is from before a drop or a change of width. That is not needed for the above, and under constant drops it need not end, so it is bounded.
It makes [refused repeats](bug-ck2-repeat-takes-later-events.md) and [batches that return](bug-ck5-resent-batch-lands-above-its-delete.md) rarer after a restore.
