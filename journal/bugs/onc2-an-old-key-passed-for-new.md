# ONC2: a key from before the upgrade passed for new

- Status: fixed
- Kind: deleted data returns
- Found by: a model's outside test of [the fix for samples](../deleted-samples.md), in no release
- Test: `TestAKeyFromBeforeTheUpgradeIsNotNew` in internal/ingest

**How it showed.** fe104f07 saved samples under a key that is no UUIDv7. They were deleted after `finalize`, and the same request brought them back.

**Cause.** The home lists keys only from cluster version 5 on, and took any key that it lacked for new.

**Fix.** The home keeps bounds on the keys that it has not listed, and a key is new only if it can't be among those. Before a dataset's first note, the writer asks each of its shards whether it has had samples. If one has, any key but a UUIDv7 may have been used. The same rule closes [ONC3](onc3-a-fast-clocks-key-passed-for-new.md).

**Cost.** Until such a dataset is dropped, only a UUIDv7 has its deleted samples saved again within the key window. A dataset's first samples take one more read of each shard but its home. A shard that is silent holds them up for 5 s, and is then taken to have had samples. None of this was measured.
