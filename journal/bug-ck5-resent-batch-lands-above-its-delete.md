# CK5: A lost batch that is sent again lands above the delete or the drop that took it

- Status: open
- Kind: wrong answer
- Test: `TestALostBatchThatIsSentAgainStaysDeleted` in internal/writer is expected to fail. `TestRepeatsAfterAnySetbackTakeNoLaterBatch` checks the runbook's order
- Cost: none
- Known issue: After `recover --accept-loss` or a restore, a batch that was lost is saved anew when it is sent again, even if a later delete or drop that took its events has survived. That call's repeat does not take them. Follow docs/operations.md: repeat drops and deletes first, and leave out of the batches the events that those took.

**How it showed.** In the check from outside. A shard lost a batch, the home kept a later delete, and the dataset had been narrowed. All was sent again in order, as the runbook then said. The batch was saved in the home, above the delete, whose repeat changed nothing.

**Why no shard can tell.** Take two histories:

1. Batch B is acknowledged by shard S. Delete D follows. S loses B, and B is sent again.
2. B's first try never reaches S. D follows. S loses its latest records, and B is sent again.

The states that are left, and the requests that follow, are the same byte for byte, the time in a UUIDv7 key included. In the first, B's events must stay deleted. In the second, B is first acknowledged after D, and they must count.
Applying D again would lose acknowledged events in the second. Refusing every batch that may be older than a delete would stop the resending of all that the delete did not match. Only the sender knows which history it was.

**What was done.** The runbook no longer says to send everything again in order, and gives steps that are sound. A backup reads a shard again if it is from before a drop or a change of width that another has, which is what this takes after a restore.
Those rounds are bounded. With eight datasets that were each dropped several times a second, and a lossy link, one backup in eight still had a drop without a batch that came just before it.
A cut that is causally consistent would close that for backups. It would have to replay each log from its snapshot, and has not been tried.
