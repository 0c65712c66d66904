# M7, X1, NR2, NR3: What was planned before an accepted loss took effect after it

- Status: fixed
- Kind: lost data
- Test: `TestARecordMadeBeforeAnAcceptedLossIsRefusedAfterIt` in internal/log/logserver, `TestACopyOfALostDeleteRemovesNothing` in internal/writer, `TestAcceptedLoss` in test/scenario
- Cost: an append carries a position; a trim costs one more round trip; one new section, written only after a loss

**How it showed.** A compactor that ran, or was paused, through the recovery replaced newly acknowledged blocks that had the lost blocks' numbers: 12 to 18 of 50 batches were gone (M7, X1).

**Cause.** Block ids go back with the log. A process already built itself again on seeing a log's history change, which closed X1. But it saw that in a *reply*: a record that was waiting for the log was ordered first.
M7's reproduction passed only by the luck of that race, and a test that appends before the process has heard anything failed every time. Restamps and deletion vectors name blocks in the same way. Reading for the class found two more:

- NR2: a trim has no position in its reply. So a retention worker's trim succeeded in the new history, and it went on to delete blobs that were garbage only in the lost one.
- NR3: a node that was paused between a delete's record in the home shard and its copies could copy a lost delete to shards that had lost nothing, long after the user had sent it again. That removed later events.

**Fix.** Every append names the history that its process has seen of that log, and the sequencer refuses it in another. That covers every kind of record, and those yet to be added. A trim confirms the history afterwards.
Reconciling tells a dataset's shards what its home has lost, and they refuse a delete whose origin lies there.
