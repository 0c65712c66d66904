# WRI7: replaced documents came back after an outage of some shards

- Status: fixed
- Kind: deleted data returns
- Found by: a model's outside test of fe104f07
- Test: `TestTombstonesDoNotAgeWhileAnotherShardOfTheirDatasetIsSilent` in internal/ingest

**How it showed.** Some of a dataset's logs were down for a key window just after a replacement. The first retry that got through brought most of the replaced documents back.

**Cause.** A shard stalled a dataset's ageing only if it had keys of it, and a replacement leaves none.

**Fix.** Tombstones count as keys do. The other shards go by the home, which may have no tombstone itself, so from version 5 the home of a wide dataset lists a replacement for its key window.

**Cost.** One more record ends that entry.
