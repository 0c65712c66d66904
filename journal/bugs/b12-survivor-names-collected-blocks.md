# B12: After an accepted loss, events that the survivor did hold were unreadable, and their last copy was then collected

- Status: fixed
- Kind: lost data
- Test: `TestADatasetWhoseBlocksWereCollectedIsTakenFromACheckpoint` in internal/writer, `TestOrphansAreKeptWhileAShardThatWentBackLacksABlock` in internal/retention, `TestStoredHistoryOfASalvage` in internal/shard
- Cost: a new record (Salvage) and section, written only after a loss. Reconciling now needs the blob store, and lists each shard that lost records

**How it showed.** log-3 stopped with ten batches. They were merged, and the ten blocks collected. The other two log disks were lost, and the loss accepted. The dataset answered 503 for good, and the merged block was deleted as an orphan.

**Cause.** Collection goes by what a majority has, so a replica that is behind can name blocks that are gone. The orphan search trusted its catalog like any other.

**Fix.** Nothing is collected before a checkpoint covers it, so the blob store has a catalog that names the merged blocks. A round of reconciliation lists the shard's blobs, and if a live block is gone, takes that dataset from the last such checkpoint.
While a shard that has gone back still lacks a block, none of its orphans is collected.

Taking every dataset from the checkpoint would keep more events, but the runbook says to send lost batches again, and a checkpoint may lack their keys.
So only datasets that could not otherwise be read are taken. [NR4](nr4-salvaged-batches-have-no-keys.md) is about those keys.
