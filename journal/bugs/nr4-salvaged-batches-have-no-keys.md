# NR4: A batch that a checkpoint brought back after an accepted loss counted twice if it was sent again

- Status: fixed
- Kind: wrong answer
- Test: `TestASalvagedBatchThatIsSentAgainCountsOnce`, `TestASalvageKnowsThatACheckpointHasTooFewKeys`, `TestKeysThatASalvagedBatchMayHaveHadAreRefused` and `TestABackupKeepsTheRefusalOfSalvagedKeys` in internal/writer, `TestACheckpointEndsWithTheLatestKeys` in internal/retention
- Cost: each checkpoint takes one more question, which reads through the shard's receipts, and is up to about 300 KB larger. A new section (27). A dataset that gets back more batches than the checkpoint has keys for refuses unknown keys for up to a key window and 5 minutes
- Upgrade: if `recover --accept-loss` names a dataset as taken from a checkpoint, it refuses unknown keys for a while, and shippers wait: docs/operations.md says how to write meanwhile.

**How it showed.** A majority of a log's disks were lost, and the survivor was so far behind that its blocks had been collected, which takes under a minute. [B12's fix](b12-survivor-names-collected-blocks.md) took the dataset from a checkpoint.
A batch that this brought back, sent again under a key that is not a UUIDv7, was saved again. So was one under a UUIDv7, if the dataset had since been widened or restored from a backup, or if the sender's clock was ahead of the checkpoint's stamp.

**Cause.** Only log replicas had keys. The checkpoint had the batch's events, merged with others, and nothing that was left had its key. The refusal of old UUIDv7 keys stayed in the shard that was salvaged, while keys move.

**Fix.** A checkpoint now ends with the receipts of the shard's latest 8,192 batches, and says how far back they are complete. A salvage takes them, so a resend is an ordinary duplicate.
If they don't reach back to the survivor, or an earlier build wrote the checkpoint, the dataset refuses every unknown key that may be one of the missing, until those would have been forgotten anyway.
That mark goes to all of the dataset's shards, and with its keys through changes of width and restores. Shippers get 503, since they can't choose another key and would drop the events on a 422.

**Rejected.** Refusing alone would have stopped keyed writes for an hour after most such recoveries. The keys of a whole window can be hundreds of megabytes, too much for every round.
Leaving out the rows that came after the survivor can't be done, since a merged block does not say which those are.
