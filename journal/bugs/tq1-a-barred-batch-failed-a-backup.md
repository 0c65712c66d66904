# TQ1: A batch that a drop had barred could fail a backup of a very large shard

- Status: fixed
- Kind: hang
- Test: `TestAnAbridgedStateFollowsABatchThatWasBarred` in internal/shard
- Cost: None

**How it showed.** In a model's review of the bar on batches that [CK2](ck2-repeat-takes-later-events.md) brought, and then in a test of the shard. It was in no release.
The backup would have stopped with "judged record 3 differently: run the build that the cluster runs". No data was at risk, and the next backup would have worked.

**Cause.** A backup brings a shard's snapshot forward to its cut by replaying the log. A snapshot that is too large leaves out receipts, and refuses the keys that those may have had.
So `Machine.Follow` takes the log's word for whether a key was new. It did that for `Applied` and `KeyConflict`, but `Busy` too comes after the check of the keys. There the copy judged for itself, and refused the key.

**Fix.** It takes the log's word for `Busy` as well.
