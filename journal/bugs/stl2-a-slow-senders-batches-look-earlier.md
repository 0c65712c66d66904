# STL2: A delete's repeat took later batches from a sender whose clock was behind

- Status: fixed
- Kind: lost data
- Found by: a model's outside test of RET2's fix
- Test: `TestARepeatByPositionsSparesASlowSendersBatches` in internal/dataset

**Settled.** The two histories below differ in the delete's positions, which we had overlooked. A repeat with those spares the batches, and one under the old key alone is refused. See [Repeats by position](../repeats-by-position.md).

The rest of this page is from before that.

**How it showed.** Batches followed a delete at once, under UUIDv7s from a clock 0.5 s behind. A loss took both from some shards. The batches were replayed, the period was ended, and 5 of 12 repeats of the delete took them. The build before SND6's fix does the same.

**The two histories.** In one a batch came just before the delete, from a right clock, and must be taken. In the other it came just after, from a slow one. Only its key's time survives, and that is equal in both. SND6's first fix dated a delete a second early, which hid lags below that, but refused repeats in plain cases (RET2).
