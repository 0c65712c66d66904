# CK5: A lost batch that is sent again lands above the delete or the drop that took it

- Status: partly fixed
- Kind: wrong answer
- Test: `TestABackupHoldsAllThatPrecededACallInIt`, `TestACopyInTheCutBringsItsCallAndWhatPrecededThat`, `TestABackupFindsACutOrFails`, `TestShardsWhoseSnapshotsLeaveKeysOutAreBroughtToACut` and `TestARefusedRunLeavesNoStates` in internal/backup. `TestALostBatchThatIsSentAgainStaysDeleted` in internal/writer is expected to fail. `TestRepeatsAfterAnySetbackTakeNoLaterBatch` checks the runbook's order
- Cost: A backup reads twice what each log has taken since its snapshot, writes a busy shard's state twice, and keeps every shard's catalog in memory meanwhile. It needs every log to serve until the cut is made, and one that finds none takes its snapshots four times and fails. Over a link that lost 45% of its packets, small backups took about 7 s instead of 3 s
- Known issue: After `recover --accept-loss`, or the restore of a backup that an earlier build made, a batch that was lost is saved anew when it is sent again, even if a later delete or drop that took its events has survived. That call's repeat does not take them. Follow docs/operations.md: repeat drops and deletes first, and leave out of the batches the events that those took.

**How it showed.** In the check from outside. A shard lost a batch, the home kept a later delete, and the dataset had been narrowed. All was sent again in order, as the runbook then said. The batch was saved in the home, above the delete, whose repeat changed nothing.

**Why no shard can tell.** Take two histories:

1. Batch B is acknowledged by shard S. Delete D follows. S loses B, and B is sent again.
2. B's first try never reaches S. D follows. S loses its latest records, and B is sent again.

The states that are left, and the requests that follow, are the same byte for byte, the time in a UUIDv7 key included. In the first, B's events must stay deleted. In the second, B is first acknowledged after D, and they must count.
Applying D again would lose acknowledged events in the second. Refusing every batch that may be older than a delete would stop the resending of all that the delete did not match. Only the sender knows which history it was.

**What was done.** The runbook no longer says to send everything again in order, and gives steps that are sound.

**The fix for backups.** A backup chooses what it holds, so it need not get into that state. It brings each snapshot forward, by replaying the log, to a causally consistent cut (`internal/backup/cut.go`):
with a delete, a drop or a change of settings, it holds every call and batch of that dataset which was acknowledged before that was sent. No format changes, and the cluster does nothing new.

- *Reading shards again* was tried first. Its rounds are bounded, and with eight datasets that were each dropped several times a second, and a lossy link, one backup in eight was still wrong.
- *A cut at one stamp* was not built. It is only as good as the clocks, and a delete can follow a batch by a millisecond.
- *Further passes of confirmed positions* alone never end under constant calls, since each pass takes in new ones. In the test they used up all 32 rounds.
- So the passes are bounded by the calls themselves: what a shard took after it had heard of a call did not precede that call. Over 1,000 seeds of the test, that took 2 to 6 rounds.

**No backup without a cut.** At first a run that found none in two tries read the shards again, finished, and warned. Now it tries four times and then fails, which leaves the last backup as it was.

- *A log is trimmed under it.* The next try starts from new snapshots and pins.
- *Calls overlap for 32 rounds.* With 16 clients deleting without a pause in each of 6 datasets, one run in 20 needed a second try, and none a third. With 4 clients none took over 7 rounds.
- *[A snapshot leaves keys out](bug-nz1-large-shards-had-no-backup.md).* Such a state refused batches that the log had saved, and had another digest of its keys at each mark, so a large shard would never have had a cut.
  The replay now takes the log's verdict on whether a key was new (`Machine.Follow`), and still checks every other verdict.

A run that failed or was refused also left its shards' states in the place. Pruning removes those, but in a place that refuses the cluster no run gets that far. So a run now removes its own, unless it may have written its manifest.

A batch that was still unanswered when the delete was sent may be missing, and land above it. The two were concurrent, so either order is right.
