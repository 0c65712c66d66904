# STO2: A stale blob node's copies kept a dataset from being salvaged, and were then deleted

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestBlocksThatTheLostRecordsMayHaveDeletedAreNotCountedOn` and `TestARecoveryWaitsForBlobNodesThatMayHaveWhatItLacks` in internal/writer
- Cost: every shard that has lost records is searched for a checkpoint, and slightly more datasets are salvaged. A recovery may wait for blob nodes
- Upgrade: if a block can't be read while a majority of some blob's nodes is silent, `recover --accept-loss` leaves the shards waiting until those are back, started empty or removed.

**How it showed.** A whole host was behind. Its blob node still listed ten blocks that had been merged and collected, so nothing was salvaged. It then heard of the deletes, and the dataset was unreadable for good.

**Cause.** A name that any node listed counted as a block, and an incomplete listing as a whole one.

**Fix.** Blocks are judged by `blob.Survey`. The lost records' last checkpoint also says which blocks they were free to delete, whoever has heard of that so far. A dataset that names one is salvaged if the checkpoint's blocks can be read. So no race is left, in S3 either.

A round that would leave a block unreadable, while a later checkpoint may be on silent nodes, salvages nothing and fails with the reason. `recover` is then run again.

**Not chosen.** Salvaging a shard that has gone on. By then its old blocks are merged with new ones, and lost batches have been sent again, so the checkpoint's blocks would count rows twice. A dataset that d33a325 left unreadable therefore stays so.
