# SJ3: Go writers that had only waited out a recovery stopped for good

- Status: fixed, in code that [epochs and collection holds](../recovery-epoch.md) have since replaced, along with some of these tests
- Kind: lost data
- Test: `TestABatchThatWaitedOutARecoveryGetsANewKey` in client, `TestOnlyAnOutdatedBatchIsCalledUnsaved` in internal/ingest, `TestAnErrorSaysIfItsBatchIsUnsaved` in internal/api
- Cost: One more member in an error, `unsaved`
- Upgrade: Rebuild programs with this Go client. After `recover --accept-loss`, an earlier one may get 422 `key_expired` for a batch that it was still retrying, and must then send it under a new key.

**How it showed.** On real processes. Some shards lost their majority while writers ran, and a delete of other events was tried meanwhile. After `--accept-loss`, the batches that were being retried got 422 `key_expired`.
Four of six writers gave them up, and refused all further writes.

**Cause.** [CK5](ck5-resent-batch-lands-above-its-delete.md)'s fix refuses a batch whose key is older than a delete that a shard has lost or never got, since only the sender knows whether it was acknowledged before that.
The client did know, but could not tell this refusal from the other `key_expired`, after which a new key might count the batch twice.

**Fix.** This refusal has `"unsaved": true`. If the client made the key itself, and so has seen every reply to it, it sends the batch under a new one. The batch overlapped the delete, so it may follow it.
A key that the caller gave is never replaced. Other clients get the refusal, which says what to do.
