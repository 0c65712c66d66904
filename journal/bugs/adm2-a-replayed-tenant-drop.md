# ADM2: The replay of a tenant's drop needed no epoch

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestATenantsDropNeedsTheEpoch` in internal/api
- Cost: a tenant's drop needs one of the first 16 shards to answer
- Upgrade: in a replay period, the `DELETE` of a tenant or a source needs `Shardlog-Epoch`. The Go client and the commands name it by themselves.

## How it showed

A restore undid a drop. Its replay took the tenant, with 100 later events.

## Cause

Only shards know of the replay period, and the drop is in the control log.

## Fix

Whatever gives up events or their offsets goes by `ReplayGuard.Judge`, unless its key is known. The drop asks a shard first.
