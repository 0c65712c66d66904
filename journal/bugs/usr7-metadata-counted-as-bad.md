# USR7: Prometheus's metadata counted as bad batches

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test of fe104f07
- Test: `TestOnlyABadSampleCountsAsABadBatch` in internal/ingest

**How it showed.** Each request with only metadata got 204, and raised the counter of batches with the outcome `bad_event`.

**Cause.** Every request without a saved sample ended in one error, which was counted before it became a success.

**Fix.** A request that had nothing to save and nothing to refuse is not counted as a batch.

**Cost.** None.
