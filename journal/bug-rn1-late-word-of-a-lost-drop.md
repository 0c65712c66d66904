# RN1: Late word of a drop that had been given up made a later restore clear the dataset

- Status: partly fixed
- Kind: lost data
- Test: `TestLateWordOfALostDropClearsNothing` in internal/writer. `TestLateWordOfALostDatasetsDropClearsNothing` is expected to fail
- Cost: After an accepted loss, reconciling writes a record for every dataset whose home went back, 64 at a time. It used to skip those of one partition without a retention
- Known issue: A dataset is created, dropped and about to be widened, all in records that `recover --accept-loss` gives up, and the node that widens it is paused until after the recovery. If the name is then used again without repeating the drop, a later restore or accepted loss clears that dataset. Stop paused or cut-off nodes of every role before `--accept-loss`.

**How it showed.** In a review of [the fix that carries drops](bug-ck1-ck6-drop-in-some-shards-only.md), on fake logs. A dataset of one partition was dropped. A node that was widening the next one paused, just before it told a second shard of the drop.
The home lost the drop, and the dataset went on. The node woke and told the second shard, which had lost nothing, and so did not refuse it. A later backup then restored none of the dataset's batches, not even those acknowledged after the recovery.

**Cause.** A restore and a round of reconciliation finish the last drop in the settings with the highest version. A round skips versions, so that nothing from lost records can outrank the home. But it passed over datasets that lay in their home alone.

**Fix.** A round skips the versions of every dataset whose home lost records.

**What is left.** If the home has lost the dataset altogether, the round does not know of it, and the next of that name counts its versions from zero. To refuse the late record, the second shard would have to know every other shard's losses,
and the record its position in the home. That takes two changes of format, and state that grows with the square of the number of shards. It was not tried.
