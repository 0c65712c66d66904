# RN1: Late word of a drop that had been given up made a later restore clear the dataset

- Status: fixed
- Kind: lost data
- Test: `TestLateWordOfALostDropClearsNothing` in internal/writer
- Cost: After an accepted loss, reconciling writes a record for every dataset whose home went back, 64 at a time. It used to skip those of one partition without a retention. Widening a dataset whose name was dropped before asks each new shard one more question

**How it showed.** In a model's review of [the fix that carries drops](ck1-ck6-drop-in-some-shards-only.md), on fake logs. A dataset of one partition was dropped. A node that was widening the next one paused, just before it told a second shard of the drop.
The home lost the drop, and the dataset went on. The node woke and told the second shard, which had lost nothing, and so did not refuse it. A later backup then restored none of the dataset's batches, not even those acknowledged after the recovery.

**Cause.** A restore and a round of reconciliation finish the last drop in the settings with the highest version. A round skips versions, so that nothing from lost records can outrank the home. But it passed over datasets that lay in their home alone.

**Fix.** A round skips the versions of every dataset whose home lost records. It can only do so for datasets that it finds, and the home may have lost one altogether.
So a shard that has never had the dataset is first told only its name, as default settings of version 1, and hears of the drop after the home has taken the change of width. A node that gets that far has left a trace which the round finds.
If that shard loses the trace too, the log refuses the node's next record, which is from an earlier history.

Late settings without a drop had the same cause: see [SC1](sc1-late-settings-of-a-lost-dataset.md). Since its fix, the name is told with no version.
