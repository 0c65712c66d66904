# CK2: After an accepted loss or a restore, the repeat of a drop or a delete took later events

- Status: fixed
- Kind: lost data
- Test: `TestARepeatUnderAnyKeySparesBatchesFromAfterARestore` and `TestNoBlindReplayDoesHarm` in internal/writer, `TestSendersReplayBlindlyAfterARestore` in test/scenario
- Cost: For a key window after a rollback, new deletes and drops must name the epoch

A delete or a drop that a shard does not recognize must now [name the epoch](../recovery-epoch.md). [KN18](kn18-the-runbook-can-do-harm.md) has what a replay that names it then takes. The rest of this page is the partial fix of ab18a17, which that replaced.

**How it showed.** In the check from outside. The home shard lost a drop, and later batches survived in other shards or came back by a salvage. The repeat under the old key dropped them, and their own repeats were called duplicates.

**Cause.** Only the home knew a call's key. Without it, the repeat was a new call.

**Fix.** A repeat is finished at its old place where some shard can tell that, and refused where none can.

- The last drop's key is in the settings, which go to every shard and into checkpoints. The home gets it back from there.
- Every shard remembers a delete's key. It skips a copy whose key it has from a record that the home has lost.
- That leaves shards which joined the dataset after the call, drops before the last, and parts that a salvage has brought batches back to. If a dataset keeps events in such a place, unknown keys that may be from before the recovery get 422 `key_expired`
  (`shard.Doubts`). Such a salvaged shard also refuses the copies of earlier deletes that it has no receipt for.

**Events from after the recovery.** A shard has lost a delete, and then takes a batch. That may be a lost batch, which the repeat must take, or a new one, which it must spare, and the shard sees the same in both.
This page used to conclude that nothing could be done. But the shard does know that it can't tell, so it refuses (`internal/shard/setbacks.go`). Each shard lists the recoveries and restores, and notes for each dataset the last that a batch has followed.

| The call | Is refused if |
| --- | --- |
| The home does not know its key, and has lost records since that may have been made | Any shard of the read set has taken a batch since, and does not have the call from its lost try. Nothing is deleted |
| The home has it from before a loss | A shard that lost records lacks it, and has taken a batch since |
| After a restore, the home does not know its key, which is a UUIDv7 from after the backup | As in the first row, but batches under older UUIDv7s do not count ([SJ1](sj1-a-restore-could-not-be-replayed-in-order.md)) |
| After a restore, it is a drop, and the home does not know its key, which may be from before the restore | As in the row above. No repeat is promised to finish a drop, so its key need not tell its age |

The writer asks first, and each shard judges a delete again in its log, so no batch can slip in between. A call without a key, or under a UUIDv7 from after the recovery, is new, and works at once.

**A drop and a first batch that races it** (once case 6 of the list below). A drop is one record in the home, and can't be called off. It took any batch that came between its question and its delete, although that batch
should either have had it refused, or have begun the next dataset. Now a drop that the home may have lost first bars batches in every shard (`Settings.BarsBatches`), and then asks again. Other drops are unchanged.

- A barred batch gets `Busy`. If the drop has not begun, its writer lifts the bar. That raises the settings' version, so the record that would begin the drop is void, and the drop asks again.
- If the drop has begun, the writer finishes it, and the batch begins the next dataset. The home's bar ends with the drop's delete, and the other shards take no batches until they have later settings.
- So no batch depends on the drop's node. A bar that is left by a node that died, or is carried through a backup or a recovery, is lifted by the next batch. A refused drop lifts its own.
- Batches that do not bar the repeat (see SJ1) still lift the bar, so a steady stream of them can hold the drop up until it times out.

To narrow the dataset to one partition and have the home judge the drop was tried first. It spared the batch, but a drop that was refused, died or had been made already left the dataset narrowed.

**What is left, and why.** In each case there are two histories that leave the same state and lead to the same requests, byte for byte. The first forbids what the second needs, or a refusal.
D is the delete, and B a batch that is acknowledged after the recovery and before D comes.

1. *After a restore, a delete whose key tells no age, or one from before the backup's cut.*
   - D is under way during the backup, has reached no shard, and is never answered. It is repeated after the restore. The API promises that this finishes it, so it can't be refused.
   - D is sent after the backup's cut and acknowledged, and repeated after the restore. It should spare B.

   Nor can D be taken and spare B. It might also be new, and must then take B. And at any position above B's the rule behind every answer has it take B, while one below would make wrong the answers that were given since.
2. *A delete that the backup has in some shards* must not be refused either, and by the same rule takes B in the others. Only the restore could finish it in time, unasked.
   - D's node dies, and nobody repeats D. The other shards keep its events, which were acknowledged before the backup, and which the backup is promised to hold.
   - D's node is slow, and finishes after the cut. Those events should go.
3. *After a restore, a batch whose UUIDv7 is older than the call's.*
   - B is acknowledged and then D, both after the cut, and both are sent again in that order. D must take B, and [must not be refused](sj1-a-restore-could-not-be-replayed-in-order.md).
   - B's key is made, D is acknowledged, and B is first sent after the restore. D's repeat should spare it.
4. *A UUIDv7 that dates from after the recovery.*
   - D is new, from a sender with a right clock. It must take B, and to refuse it is to refuse every delete.
   - D was lost, and its sender's clock was ahead by the time that has passed since.
5. *A call without a key* is likewise either new or lost. It is also the way out that every refusal above points to.

Calls that an earlier build made left no keys outside the home, and recoveries that it made are not listed.
