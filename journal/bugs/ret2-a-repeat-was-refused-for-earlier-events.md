# RET2: After `--end-replays`, a delete's repeat was refused for events from before it

- Status: fixed
- Kind: needless refusal
- Found by: a model's outside test of [SND6](snd6-an-opaque-keys-repeat-after-the-period.md)'s fix, which caused it
- Test: `TestAfterThePeriodADeleteIsFinishedThoughItsEventsCameJustBeforeIt` in internal/dataset

**Settled.** A repeat with positions works at any time, whatever has been saved or merged since, because no compaction crosses a rollback. Under its key alone it is refused, and told so. See [Repeats by position](../repeats-by-position.md).

The rest of this page is from before that.

**How it showed.** Deletes under UUIDv4s followed their events at once. A loss took them from some shards, and the period was ended. Nothing more was sent, yet 12 of 16 repeats got 409. It advised `acknowledged`, which is refused after the period.

**Cause.** The first try was dated by its `Earliest`, which lies a second before the node took it in, to allow for a stall. So the batches of that second passed for later ones.

**Fix.** That second is added back. No shard had the delete before then, so what was saved by then is not later. The refusal says what to do after the period.

**What is left.** Once other batches have come, a block's time is known only to 3 s, and not at all after a merge with them. A repeat that matches such a block gets 409, under a UUIDv7 too. Nothing is changed, and a new key with a condition that spares later events finishes the job. To do better takes a time for each row, or no merging across the end of the period.

**Why SND6's fix stays.** Without it the repeat takes later events in silence, which is worse than a refusal.

**A lead that is no bug.** `ArrivalFor` uses the repeat's life, not the first try's. They are equal: a life follows from the key window, which is fixed for a cluster, and which a restore takes from the backup.
