# LST5: After a stop and an accepted loss, a lost delete's repeat took later events

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestAReplayTakesNoBatchFromBeforeFinalizeWhoseStampTrailedALittle`, and the others of trailing_test.go in internal/dataset

**Settled.** No block is dated any more. A repeat under an old key is refused whatever it matches, and one with positions goes by the log's order. [Repeats by position](../repeats-by-position.md) has the rules.

The rest of this page is from before that.

**How it showed.** The cluster had been stopped for 70 s. The repeat, under its UUIDv7, got 200 and took all later events that had survived, in 8 of 16 datasets.

**Cause.** Blocks without a vintage were dated by stamps. After a stop those trail by its whole length, so the blocks looked older than the key.

**Fix.** `savedBy` dates a block by its blob's name if that is over 2 s ahead of the stamp. Names have the agreed time, to the second. Every comparison of a block's time with a caller's goes through it. `filledAt` stays a stamp: if it trails, the writer searches and refuses.

**Smaller trails.** Names miss a trail of under 3 s. So `lastPlain` also follows the batches' arrivals, and a block stamped within 3 s before a call is searched if any batch in its shard arrived after the call. A finished replacement has only its name, so it is dated to within a second, which is what keys' clocks are allowed too. Batches from before `upgrade finalize` note no arrival, so a repeat still takes those. Nothing was tried for them.

**Rejected.** Adding 10 minutes to a stamp proves nothing: that bounds how long stamps trail, not how far. Searching every block would refuse the ordinary repeat in any dataset with several partitions, which `TestAReplayTakesEarlierBatchesWhoseStampsTrailed` guards against.
