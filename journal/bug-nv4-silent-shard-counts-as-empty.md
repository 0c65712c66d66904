# NV4: A shard that was silent for a second counted as empty for quotas

- Status: partly fixed
- Kind: false comfort
- Test: `TestASilentShardCountsAsItLastDid`, and `TestASilentShardCountsOnANodeThatHasNotReadIt` (expected to fail), in internal/ingest
- Cost: Ingest nodes keep each shard's last answer. What was dropped from a shard goes on counting until that shard answers again
- Known issue: While a shard is slow or down, a tenant can pass its quotas by what that shard holds, on an ingest node that has not read it yet, and on any node for `field_names` and `partitions_used`. No data is harmed, and the limits hold again from the next survey that the shard answers.

## How it showed

It was admitted in [quotas.md](../docs/quotas.md). With the tenant's directory silent for 1.5 s, a tenant at its limit of datasets made one more.

## Cause

A survey gives each shard a second, so that one shard's outage does not stop writes to the others. It then replaced a complete survey with one that lacked that shard.

## Fix, and what is left

A silent shard counts as it did in the node's last survey. A node that has no such answer could only refuse, and one dead shard would then stop all of the tenant's new datasets and fields. The samples of field names and of partitions used keep no answers.
