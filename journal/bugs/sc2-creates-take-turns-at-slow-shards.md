# SC2: Many datasets that were made at once on slow shards got 503, though under every limit

- Status: fixed
- Kind: hang
- Test: `TestManyDatasetsAreMadeAtOnceWhileShardsAreSlow` in internal/ingest
- Cost: A create beside a silent shard that has queued behind others may be refused one survey later than before

**How it showed.** In a model's review of [RJ1](rj1-slow-shards-stop-new-datasets.md)'s fix, and then on fake logs. With reads of 300 ms, 16 of 60 first batches that came at once timed out.

**Cause.** A tenant's checks take turns on each node, and share surveys. But each first batch then read its own dataset's field names, twice over, during its turn.
And a check had 10 s for its tries, which could go by in waiting for others' surveys before it had given a slow shard its 4 s even once.

**Fix.** A new dataset lies in its home alone, whose fields the check has read before its turn, so it uses those. Every check gets at least one patient try, and shares any patient survey that began after it did.

A create still needs several reads one after another, within its request's time. If all shards take over about 2 s for each, even a lone one gets 503.
