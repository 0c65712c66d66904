# ADM102: a sample that was sent again undid its delete

- Status: fixed from cluster version 5
- Kind: deleted data returns
- Found by: a model's reading of the manual
- Test: `TestADeletedSampleIsLeftOutForAKeyWindow` and `TestOnlyANewKeyHasRemovedSamplesSaved` in internal/ingest, `TestTheConditionOfADeleteOfSamplesGoesWithItsErasureOrItsKeyWindow` in internal/retention, and `TestMetrics/deletes` in test/contract. The checker's feature `samples` judges every write by it

**How it showed.** The manual admitted it. A reply is lost, the samples are deleted, and the sender's usual retry saves them again.

**Cause.** Samples have no marks, and so left no tombstones.

**Fix.** [A delete's condition and its time](../deleted-samples.md) stand for the samples that it took, for as long as a tombstone would. The sender is told of those that are left out, and a new `Idempotency-Key` has them saved.

**What is left.** The home must know that the dataset takes samples. It does if it has any itself, or if any were written under version 5. So a delete is not protected in a dataset of several partitions whose home has no samples, until the first write after the upgrade.

**Cost.** A late sample that was never saved is left out too, if it matches the delete and lies within the times that the dataset had. The rest is on the design's page.
