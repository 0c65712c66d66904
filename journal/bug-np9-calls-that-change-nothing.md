# NP9: A tenant can grow a shard's state without limit, by calls that change nothing

- Status: open
- Kind: crash
- Test: `TestCallsThatChangeNothingHaveALimit` in test/contract
- Cost: none
- Known issue: A keyed `PUT` that changes nothing, or a `DELETE` of a dataset or rule that does not exist, is remembered for an hour under no rate or quota. A token with the `manage` scope that sends thousands a second can fill the log nodes' memory. Limit such calls at your load balancer.

## How it showed

With `remembered_keys` at 50 and ten changes a minute allowed, 23,035 drops of datasets that did not exist were all taken in 30 s, and the shard's state grew from 2 KB to 1.7 MB. No node was driven to its end.

## The cause

Since 37c56dc such calls are recorded, so that [a late try of them is void](../docs/time.md#calls-that-are-repeated). The rates count only calls that change something.

## What was tried

No fix yet. Charging them to a rate of the tenant would bound what an hour can hold.
