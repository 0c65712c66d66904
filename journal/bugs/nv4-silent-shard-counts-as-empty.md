# NV4: A shard that was silent for a second counted as empty for quotas

- Status: partly fixed
- Kind: false comfort
- Test: `TestASilentShardCountsAsItLastDid`, `TestASilentShardCountsOnANodeThatHasNotReadIt`, `TestASilentHomeCountsAsTheMostThatItCanHold`, `TestALimitHoldsAgainSoonAfterASilentShardAnswers`, `TestASilentShardStopsNoWriteThatMayBeUnderTheLimit`, and `TestTheBytesOfASilentShardCountOnANodeThatHasNotReadIt` (expected to fail), in internal/ingest
- Cost: While a shard is silent, its tenants that write are surveyed every 10 s. Ingest nodes keep each shard's last answer. What was dropped from a shard goes on counting until that shard answers again. Creating or widening a dataset waits up to 10 s, and then gets 503, while the tenant's directory is silent, or other shards that might put it over a limit
- Known issue: While a shard is slow or down, a tenant can pass `stored_bytes`, `remembered_keys` and the total of `field_bytes` by what that shard has taken since an ingest node last read it, which is all that it holds on a node that has not, and `field_names` by the names that only that shard has. No data is harmed, and the limits hold again about 10 s after the shard answers.

## How it showed

It was admitted in [quotas.md](../../docs/operations/quotas.md). With the tenant's directory silent for 1.5 s, a tenant at its limit of datasets made one more.

## Cause

A survey gives each shard a second, so that one shard's outage does not stop writes to the others. It then replaced a complete survey with one that lacked that shard.

## Fix

A silent shard counts as it did in the node's last survey.

For the limits on datasets, their names and their partitions, it also has a bound: the directory lists every name, and a dataset lies on all shards at most. A request that fits only if the shard holds less than that waits for it, and then gets 503.
It is not told `quota_exceeded`, since the tenant may be under its limit. So an outage stops only tenants that are near a limit, or whose directory it is, and they could create nothing without that anyway.

A survey of bytes and keys in which a shard was silent is repeated after 10 s. It used to last 10 minutes if the tenant seemed far from its limits, which it might seem only for that silence.

## What is left can't be fixed

Nothing bounds the bytes, keys or field names in a silent shard, and two rules bind: nothing under a limit is refused, and a node carries on without what can be recomputed instead of waiting.

Take two tenants that have written to the same shard through another node, one a single event and the other its whole limit. That shard and that node then fall silent. All that a third node can reach is the same for both, byte for byte,
as `TestASilentShardStopsNoWriteThatMayBeUnderTheLimit` shows. So it must answer both alike. If it refuses or waits, it breaks those rules for the first. If it saves, the second passes its limit.

Keeping a tally elsewhere only moves the problem. One that is updated after the write misses the last writes. One that is updated before it counts writes that failed, and so refuses under the limit, and the tally's own shard can be the silent one.

Refusing was tried: with 503 for a batch whose survey had a silent shard, the expected failure passes, and that test fails. One dead shard then stops the tenant's writes to all others. The overshoot harms no data, so it stays.
