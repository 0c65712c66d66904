# TM1: With a dataset's hash in their names, two blocks were likelier to get the same one

- Status: fixed
- Kind: lost data
- Test: `TestOneWritersBlocksNeverShareAName` in internal/writer
- Cost: None

**How it showed.** By calculation, in a model's review of [NZ2](nz2-given-up-blocks-are-collected.md)'s fix. It was in no release. The store takes two blobs of one name for the same blob.
With 56 random bits, a dataset that wrote 200 blocks a second to one shard had about one chance in 100,000 a year of such a pair.

**Cause.** The hash took 28 of the random bits, and is the same in all of a dataset's names.

**Fix.** 32 of the remaining bits are a counter of the writer's, from a random start. So no two names from one process are equal within an era, and a dataset's blocks in a shard are mostly gathered by one node.
Two from different processes, in the same second, shard and dataset, still differ only by chance: 2^-56 for each pair, or 2^-68 on a store that gives no advice on placement.
