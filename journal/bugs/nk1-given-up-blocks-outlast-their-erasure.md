# NK1: Given-up blocks outlasted an erasure that should have ended their sparing

- Status: fixed, in code that [epochs and collection holds](../recovery-epoch.md) have since replaced, along with some of these tests
- Kind: security
- Test: `TestGivenUpBlocksOfADatasetThatWasDroppedBeforeTheRecoveryAreErased`, `TestAStandbyErasesGivenUpBlocksWithoutWaitingForItsTurn` and `TestDeadShardsHideNoErasureInALiveOne` in internal/retention
- Cost: a dataset that was dropped since the earliest time that a shard may have lost, even before the recovery, ends the sparing of that shard's given-up blocks; a standby retention worker also asks every shard each 30 s while it spares any

## How it showed

In a model's review of the fix of [NZ2](nz2-given-up-blocks-are-collected.md), and then in the three tests. Each case breaks promises 26 and 75 after `recover --accept-loss`.

1. A dataset had an `erase_within` of 10 minutes, and was dropped. One shard then lost its records of the dataset's blocks and of the drop. The blocks were spared for 3.5 days, and nobody could drop the dataset again, since its home knew it to be gone.
2. With the first retention worker dead, an erasure left the spared blocks for up to 30 minutes, and not 30 s.
3. One shard that failed at once, or 256 that were silent, hid the erasures and settings of those that answered.

## Cause

1. Only erasures since the recovery counted. For a delete that is bounded by half of the dataset's `erase_within`, but a drop takes that setting away.
2. A standby searches in every third period. It passed over the search that an erasure called for, and forgot what it had spared.
3. The first failure cancelled the other questions, and silent shards took all the places for them.

## Fix

1. A shard tells the time of its last drop, from the audit trails. A drop counts if it is later than the first era that the lost records may have named, as a tenant's already did.
2. A worker keeps what it has spared until its next search, and searches out of turn when that claim ends.
3. All shards are asked at once, and each by itself.

A delete that was erased in the other shards before the recovery still does not end the sparing. Its events stay in the given-up blocks for at most half of `erase_within` after the recovery.
