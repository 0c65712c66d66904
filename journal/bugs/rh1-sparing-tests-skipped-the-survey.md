# RH1: The tests of sparing no longer needed another shard's retention or erase_within

- Status: fixed, in code that [epochs and collection holds](../recovery-epoch.md) have since replaced, along with some of these tests
- Kind: test
- Test: `TestGivenUpBlocksAreSparedUntilAnErasureMayConcernThem` in internal/retention
- Cost: none

**How it showed.** By mutation. With the retention or the `erase_within` of intact shards left out of the survey of erasures, the tests failed before sparing was narrowed for NZ2, and passed after it. The system itself was right.

**Cause.** That change widened the tests' dataset to two shards, so that its erasures would still count. Its settings then reached the shard with the given-up blocks, which found them without asking any other.

**Fix.** Each case also runs after the dataset has been narrowed out of that shard. Both mutations fail again.
