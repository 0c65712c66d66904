# NW4: A repeated PUT could be refused although its first try had succeeded

- Status: fixed
- Kind: docs
- Test: `TestARepeatedPutIsNotRefusedByAQuota` in internal/writer, `TestARepeatedDefinitionIsNotRefusedByAQuota` in internal/alert
- Cost: none

## How it showed

A dataset was created under a key and dropped, and another took its place in the quota. The same `PUT` then got 422, where [Time](../../docs/internals/time.md#calls-that-are-repeated) says that a repeat succeeds as the first try did. Rules and dashboards did the same.

## Cause

The quotas are checked before the key is looked up. It is [NP10](np10-repeated-put-of-a-rule.md) for quotas.

## Fix

When a quota refuses, the shard is asked whether an earlier try under the key has succeeded.
