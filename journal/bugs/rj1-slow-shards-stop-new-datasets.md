# RJ1: No dataset could be made while a tenant's directory took over a second to read

- Status: fixed
- Kind: hang
- Test: `TestDatasetsAreMadeWhileShardsAreSlow` in internal/ingest
- Cost: While a request waits for a silent shard, that tenant's other batches with new fields may wait behind it for 4 s in each round of its survey, where it was 1 s

**How it showed.** In a model's review of [NV4](nv4-silent-shard-counts-as-empty.md)'s fix, which brought it in. With every log serving, and reads of the directory taking 1.2 s, a tenant that had nothing got 503 for its first batch, and for every `PUT` of a new dataset, at every try.

**Cause.** A check that a silent shard leaves unsure is repeated for 10 s. But each try gave the shard one second, so one that was only slow was silent every time.

**Fix.** Later tries give each shard 4 s, and don't share a survey that gave less. A shard that takes longer than that for every read still counts as silent.
