# CK1, CK6: After an accepted loss or a restore, dropped events stayed in some shards for good

- Status: fixed
- Kind: wrong answer
- Test: `TestADropReachesTheShardsThatLackIt` and `TestRepeatsAfterAnySetbackTakeNoLaterBatch` in internal/writer, `TestAShardThatIsBehindADropIsReadAgain` in internal/backup
- Cost: New sections in shard records (34 and 36)
- Upgrade: Earlier backups are restored by the new rule too. A cluster that an earlier build has restored or reconciled keeps any such events: drop the dataset again, under a new key

**How it showed.** In the check from outside. A dataset's home shard had a finished drop, and another shard had lost its copy, or was backed up just before it. Queries showed the dropped events,
the drop's repeat succeeded and removed nothing, and the next dataset of that name inherited them.

**Cause.** Reconciling and restoring both kept every block that they found, and took blocks outside a home that knew of none for a dataset that had been created since.

**Fix.** Both now finish the last drop that any shard knows of (`internal/shard/drops.go`). A shard takes no batch of the next dataset before its settings have the drop, so one whose settings are
older holds only dropped events, and is cleared. Their keys stay, so those batches are duplicates if they are sent again. A drop that was under way is finished on the spot, since a worker that did so later would take the batches that had been sent meanwhile.

A backup also used to read a shard again if another showed that it was from before a drop. It now [has a consistent cut, or fails](ck5-resent-batch-lands-above-its-delete.md).
