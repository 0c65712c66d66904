# NP9: A tenant can grow a shard's state without limit, by calls that change nothing

- Status: fixed
- Kind: crash
- Test: `TestCallsThatChangeNothingHaveALimit` in test/contract
- Cost: Past `definition_changes_per_minute` on one node, calls that change nothing get 429

## How it showed

With `remembered_keys` at 50 and ten changes a minute allowed, 23,035 drops of datasets that did not exist were all taken in 30 s, and the shard's state grew from 2 KB to 1.7 MB. No node was driven to its end.

## The cause

Since 37c56dc such calls are recorded, so that [a late try of them is void](../docs/time.md#calls-that-are-repeated). The rates count only calls that change something.

## The fix

Each ingest node gives a tenant an allowance for such calls, as large as `definition_changes_per_minute` and apart from it. A shard also takes no more of them once it remembers 130,000 targets and keys.
