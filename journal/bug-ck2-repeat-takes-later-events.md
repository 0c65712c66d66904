# CK2: After an accepted loss or a restore, the repeat of a drop or a delete took later events

- Status: partly fixed
- Kind: lost data
- Test: `TestTheRepeatOfALostCallIsFinishedAtItsOldPlace`, `TestOnlyKeysThatALostCallMayHaveHadAreRefused`, `TestARepeatSparesTheBatchesOfASalvage`, `TestRepeatsAfterAnySetbackTakeNoLaterBatch`, `TestARepeatSparesBatchesFromAfterTheRecovery`, `TestNoOrderOfRepeatsTakesABatchFromAfterALoss`, `TestARepeatSparesABatchThatOvertakesIt` and `TestARepeatSparesBatchesFromAfterARestore` in internal/writer. `TestARepeatUnderAnyKeySparesBatchesFromAfterARestore` is expected to fail
- Cost: New sections in shard records (34 to 37, and 46), a second receipt for each keyed delete in each shard but the home, and one more question to the home for each keyed delete or drop. Once a dataset has taken a batch after a loss or a restore, the repeat of a lost call is refused, and after a loss in its home so are new deletes and drops under keys that are not UUIDv7s, for a key window (at least an hour). A few datasets refuse UUIDv7 keys too, for 5 minutes
- Known issue: After a restore, the repeat of a delete that was under way during the backup, or of any lost delete or drop whose key is not a UUIDv7, takes matching events that were saved since the restore. So does any repeat if their batch's UUIDv7 is older than its own. After `recover --accept-loss` such repeats are refused, unless their key is a UUIDv7 from a clock so far ahead that it dates from after the recovery; a drop's repeat may also take a first batch that arrives while it runs. A call without a key is always a new one. Repeat deletes and drops before senders resume, or narrow the condition by time.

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
| After a restore, the home does not know its key, which is a UUIDv7 from after the backup | As in the first row, but batches under older UUIDv7s do not count ([SJ1](bug-sj1-a-restore-could-not-be-replayed-in-order.md)) |

The writer asks first, and each shard judges a delete again in its log, so no batch can slip in between. A call without a key, or under a UUIDv7 from after the recovery, is new, and works at once.

**What is left, and why.**

1. *A restore.* The API promises that a repeat under its key finishes a delete that was under way during the backup. Take one that the backup has in no shard, and one that was made and acknowledged after the backup.
   The restored cluster is the same in both, and unless the keys tell their age, so are the requests. The first must not be refused, so neither can the second.
   Nor can it be put at the start of the new history: the repeat is the first that the cluster hears of it, and by then compaction has merged the rows from both sides.
2. *A delete that the backup has in some shards* must not be refused either, and for the same reason can't be put back later. The restore could finish it unasked. But the backup does not say whether it was acknowledged in the end, or had failed and been abandoned.
   In the second case that would destroy acknowledged events which the backup is promised to hold.
3. *A UUIDv7 that dates from after the recovery* is the same, byte for byte, as a new call's, which must work.
4. *A drop* is one record in the home, and takes what reaches the other shards until they have it. A batch that is the dataset's first since the recovery, and arrives between the question and that, goes like any batch that races a drop.

Calls that an earlier build made left no keys outside the home, and recoveries that it made are not listed.
