# RE1: Many tenants, each within its quotas, together fill a shard's state

- Status: partly fixed
- Kind: crash
- Test: `TestTenantsTogetherCannotFillAShardWithFieldNames` in internal/ingest; `TestTenantsTogetherCannotFillAShardWithDeletes` there is expected to fail
- Cost: Once all tenants' field names in a shard come to 128 MiB, or an eighth of the ingest node's budget, a tenant with over 64 KiB of them there gets 422 for names that are new to that shard, although it is under its own limits, and even if its dataset has them in other partitions. Such a tenant's batches with new fields ask the shard one more question
- Known issue: Pending deletes, remembered keys, alert rules and dashboards are limited for each tenant, but not for all together, and nothing limits the sum over a node's shards. Many tenants near their quotas can take nodes past their memory budgets, and a shard whose catalog passes about 270 MiB can't be read by a query node that starts. Field names are bounded over all tenants, so a tenant with many can be refused new ones under its own limit. If tenants are many and not trusted, lower their quotas so that the sum fits.

## How it showed

One shard, and 15 tenants that each sent 80,000 field names of 256 bytes, which is within `field_bytes`. Every batch was saved, in about 15 s.

- With budgets of 4 GiB, a query node that was then restarted answered 503 to a tenant that had one event, 20 s later. The state, about 300 MB, is too large for a checkpoint and for the log's reply that stands in for one. The log nodes went from 0.6 to 2 GiB.
- With budgets of 512 MiB, a log node passed 1 GiB during the last tenant's batches, and was killed by the test.

## Cause

Every quota is a tenant's. The defaults let a dozen tenants pass what a shard's state may be, and nothing looked at the sum.

## Fix, and what is left

Field names are the quickest way there, and are now bounded over all tenants, in the check that admits new ones. As with quotas, requests that race may overshoot. Tenants with few names are exempt, so that others can't shut them out: it would take 2,000 of those, in one shard, to add 128 MiB.

With the fix, the same run at 512 MiB is refused from the third tenant on, no node passes 445 MiB, and the restarted query node answers.

The rest is not bounded. A delete is admitted by one shard and kept by all of its dataset's, and refusing one tenant's erasure for another's sake needs a share that is fair. Keys, rules and dashboards each have their own admission.
And a log node holds many shards, so its memory needs a bound of its own, which no ingest node can check. Only field names were tried on real processes.
