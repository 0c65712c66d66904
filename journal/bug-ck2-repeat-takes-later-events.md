# CK2: After an accepted loss or a restore, the repeat of a drop or a delete took later events

- Status: partly fixed
- Kind: lost data
- Test: `TestTheRepeatOfALostCallIsFinishedAtItsOldPlace`, `TestOnlyKeysThatALostCallMayHaveHadAreRefused`, `TestARepeatSparesTheBatchesOfASalvage` and `TestRepeatsAfterAnySetbackTakeNoLaterBatch` in internal/writer. `TestARepeatSparesBatchesFromAfterTheRecovery` is expected to fail
- Cost: New sections in shard records (34 to 37), and a second receipt for each keyed delete in each shard but the home. After a loss or a restore, some datasets refuse deletes and drops under unknown keys: UUIDv7 keys for 5 minutes, and others for a key window (at least an hour) more
- Known issue: After `recover --accept-loss` or a restore, the repeat of a delete or a drop spares the later events that survived. But wherever the call itself was lost, it takes matching events that were saved between the recovery and the repeat. Repeat deletes and drops before senders resume, or narrow the condition by time.

**How it showed.** In the check from outside. The home shard lost a drop, and later batches survived in other shards or came back by a salvage. The repeat under the old key dropped them, and their own repeats were called duplicates.

**Cause.** Only the home knew a call's key. Without it, the repeat was a new call.

**Fix.** A repeat is finished at its old place where some shard can tell that, and refused where none can.

- The last drop's key is in the settings, which go to every shard and into checkpoints. The home gets it back from there.
- Every shard remembers a delete's key. It skips a copy whose key it has from a record that the home has lost.
- That leaves shards which joined the dataset after the call, drops before the last, and parts that a salvage has brought batches back to. If a dataset keeps events in such a place, unknown keys that may be from before the recovery get 422 `key_expired`
  (`shard.Doubts`). Such a salvaged shard also refuses the copies of earlier deletes that it has no receipt for.

**What is left.** A shard has lost a delete, and takes a batch after the recovery. That may be a lost batch from before the delete, which the repeat must take, or a new one, which it must spare. The shard sees the same in both.
Carrying the delete there at the recovery would settle it one way, and so bring back the deleted events of every batch that is sent again ([CK5](bug-ck5-resent-batch-lands-above-its-delete.md)).
Calls that an earlier build made left no keys outside the home, and are not recognized either.
