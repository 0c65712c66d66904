# TH1: The home shard forgot how far a delete's copies had gone

- Status: fixed
- Kind: lost data
- Test: `TestARepeatReachesTheCopiesOfATryThatInheritedItsSpan` in internal/writer
- Cost: A delete without a key that is made again at least every 2 minutes keeps going to shards that have left its dataset, and needs them to be up

**How it showed.** In an attack on [SV2](sv2-try-strikes-after-a-429.md)'s fix, on fake logs. A delete without a key was made in four shards, and the dataset shrank to two. Nearly 2 minutes later the same delete was sent again, and paused once the home had it.
Its repeat got 429, 16 batches were acknowledged, and the paused try woke and took 9 of them. If the dataset grew again, a repeat that succeeded did not stop it either.

**Cause.** The home gives a delete the widest span of the same deletes that may still be alive ([NW3](nw3-repeat-misses-shards-that-left.md)). One that inherited a span did not renew the memory of it, or record its own.
So that ended with the older delete's life, and a repeat then found no copies to void, or too few.

**Fix.** `rememberKeyless` records the span that it returns, for that delete's life. It does so only for a record that asks for it: see [TN1](tn1-old-deletes-replayed-to-another-span.md).
