# RIP1: After an accepted loss, a dropped tenant was never erased from a slow store

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestARemovalOutlastsSlowListingsOfHeldShards` in internal/retention
- Cost: none. Each dataset that is dropped or purged still takes a listing of every held shard

**How it showed.** With 2,048 shards, and a bucket that took 20 ms for a listing, a tenant's live event was still there 300 s after its drop.

**Cause.** [NZ2](nz2-given-up-blocks-are-collected.md)'s fix has a purge or a drop list every held shard. That took longer than a chore may, and each try began anew. It was also done for drops from before the loss, which take nothing.

**Fix.** Both go on from where their last try stopped, as a delete's erasure does. All three start over after another loss. Earlier drops list nothing.
