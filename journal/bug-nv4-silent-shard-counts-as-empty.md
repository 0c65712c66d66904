# NV4: A shard that was silent for a second counted as empty for quotas

- Status: partly fixed
- Kind: false comfort
- Test: `TestASilentShardCountsAsItLastDid`, `TestASilentShardCountsOnANodeThatHasNotReadIt`, `TestASilentHomeCountsAsTheMostThatItCanHold`, and `TestTheBytesOfASilentShardCountOnANodeThatHasNotReadIt` (expected to fail), in internal/ingest
- Cost: Ingest nodes keep each shard's last answer. What was dropped from a shard goes on counting until that shard answers again. Creating or widening a dataset waits up to 10 s, and then gets 503, while the tenant's directory is silent, or other shards that might put it over a limit
- Known issue: While a shard is slow or down, a tenant can pass `stored_bytes`, `remembered_keys` and the total of `field_bytes` by what that shard has taken since an ingest node last read it, which is all that it holds on a node that has not, and `field_names` by the names that only that shard has. No data is harmed, and the limits hold again from the next survey that the shard answers.

## How it showed

It was admitted in [quotas.md](../docs/quotas.md). With the tenant's directory silent for 1.5 s, a tenant at its limit of datasets made one more.

## Cause

A survey gives each shard a second, so that one shard's outage does not stop writes to the others. It then replaced a complete survey with one that lacked that shard.

## Fix

A silent shard counts as it did in the node's last survey.

For the limits on datasets, their names and their partitions, it also has a bound: the directory lists every name, and a dataset lies on all shards at most. A request that fits only if the shard holds less than that waits for it, and then gets 503.
It is not told `quota_exceeded`, since the tenant may be under its limit. So an outage stops only tenants that are near a limit, or whose directory it is, and they could create nothing without that anyway.

## What is left

Nothing bounds the bytes, keys or field names in a silent shard. A node could only refuse, and one dead shard would then stop all of the tenant's writes, or all that bring a new field. That is worse than the overshoot, and was not built.
