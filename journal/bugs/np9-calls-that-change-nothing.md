# NP9: A tenant can grow a shard's state without limit, by calls that change nothing

- Status: fixed
- Kind: crash
- Test: `TestCallsThatChangeNothingHaveALimit` in test/contract and internal/ingest, `TestACallThatChangesNothingIsCharged` in internal/alert, `TestNoFloodKeepsACallFromBeingRemembered` in internal/shard
- Cost: Calls on datasets, rules and dashboards get 429 past `definition_changes_per_minute`, whether or not they change anything
- Upgrade: `definition_changes_per_minute` (6,000) now also counts each `PUT` and `DELETE` of a dataset, and calls that change nothing

## How it showed

With `remembered_keys` at 50 and ten changes a minute allowed, 23,035 drops of datasets that did not exist were all taken in 30 s, and the shard's state grew from 2 KB to 1.7 MB. No node was driven to its end.

## The cause

Since 37c56dc such calls are recorded, so that [a late try of them is void](../../docs/internals/time.md#calls-that-are-repeated). The rates count only calls that change something.

## The fix

Every `PUT` or `DELETE` of a dataset, a rule or a dashboard counts against `definition_changes_per_minute`. By default a tenant can so add about 366,000 keys, or 26 MB, in the hour for which they are kept.

A first fix gave calls that change nothing an allowance on each node, and kept a bound of 130,000 entries for each shard. That left two holes:

- Keyed changes to a narrow dataset are remembered too, and had no rate at all.
- One tenant could reach the shard's bound within its allowance. Other tenants' drops that found nothing were then answered but not remembered, so a late first try could have dropped a dataset made since.

So the bound is gone. The sweep of old entries also ran only at an exact multiple of 1,024, which calls that add two entries can step over.
