# NZ1: A cluster could not be backed up while one shard remembered over 6 million keys

- Status: fixed
- Kind: hang
- Test: `TestAStateThatIsTooLargeForABackupLeavesOutKeysAndRefusesThem` and `TestTheSnapshotForABackupFitsInOneBlob` in internal/shard
- Cost: a backup has at most about 5 million keys for each shard. A dataset that lost some to that refuses unknown keys for the rest of their window, if it is restored so soon

**How it showed.** By reading. A shard's snapshot is one reply, of 272 MiB at most, and one object in a bucket, of 256 MiB. Past that, every backup failed. It takes about 1,700 keyed batches a second on one shard, or 70 with a key window of a day.

**Cause.** The snapshot had every receipt of the key window, at about 44 bytes each.

**Fix.** Past 224 MiB, the snapshot for a backup leaves out the oldest receipts of the datasets that have most, and notes until when they would have been kept. The restored cluster refuses the keys that may be theirs, by [NR4's rule](nr4-salvaged-batches-have-no-keys.md).
Events are never left out. Sending the snapshot in pages would keep every key, but needs a new layout for buckets, and most restores come after the window has passed.
