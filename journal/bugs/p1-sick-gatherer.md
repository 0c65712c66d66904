# P1: An ingest node that could not reach the storage nodes made its shards unwritable through every ingest node

- Status: fixed
- Kind: hang
- Test: `TestARetryPassesOverGatherersThatCannotSave` in internal/ingest
- Cost: for 30 s after a failed forward, small batches share fewer blocks

**How it showed.** With one host cut off from the blob nodes, 17 of 32 keyed batches could not be saved through either healthy ingest node in a minute.

**Cause.** A small keyed batch goes to its shard's gatherer. That was passed over if its connection was bad or it was slow, but not if it failed quickly. Nor could more than a third of the gatherers be passed over at once.

**Fix.** A gatherer that fails a batch, or holds one for 5 s, is passed over for 30 s, however many others are. The batch that met the failure gets 503, and its retry succeeds.
