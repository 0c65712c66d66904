# CK5: A lost batch that is sent again lands above the delete or the drop that took it

- Status: fixed
- Kind: wrong answer
- Test: `TestALostBatchThatIsSentAgainStaysDeleted` and `TestNoBlindReplayDoesHarm` in internal/writer, `TestABackupHoldsAllThatPrecededACallInIt` in internal/backup, `TestSendersReplayBlindlyAfterAnAcceptedLoss` in test/scenario
- Cost: For a key window after a rollback, batches that match a delete or a drop must name the epoch, and shippers get 503

An unknown batch that matches a delete or a drop must now [name the epoch](../recovery-epoch.md). Backups still make the cut that is described below. The rest of this page is the partial fix of ab18a17, which that replaced.

**How it showed.** In the check from outside. A shard lost a batch, the home kept a later delete, and the dataset had been narrowed. All was sent again in order, as the runbook then said. The batch was saved in the home, above the delete, whose repeat changed nothing.

**Why no shard can tell.** Take two histories:

1. Batch B is acknowledged by shard S. Delete D follows. S loses B, and B is sent again.
2. B's first try never reaches S. D follows. S loses its latest records, and B is sent again.

The states that are left, and the requests that follow, are the same byte for byte, the time in a UUIDv7 key included. In the first, B's events must stay deleted. In the second, B is first acknowledged after D, and they must count.
Applying D again would lose acknowledged events in the second. Only the sender knows which history it was.

**The fix after an accepted loss.** So the sender is asked, wherever the key shows that the batch may be older. If a shard that lost records lacks a delete or a drop that another has, the recovery puts the time of that call in the dataset's settings
(`Doubts.Batches`). An unknown UUIDv7 key from before it, or up to 4 s after, gets 422 `key_expired`, which says to leave out what the call took and use a new key. Batches that are left are still duplicates.
The refusal does not look at the events, since the condition's text may have had to be erased.

**What is left.** A key that does not tell its age is the same, byte for byte, as that of a new batch. To refuse it is to refuse all such senders for a key window, and deleted events would still return under no key.
A UUIDv7 from a clock that is ahead passes for a later batch's in the same way. And a call that no shard has kept is repeated as a new one, so a batch that follows it is above it. The runbook gives steps that are sound for all three.
The two histories above stand for the first two. For the third, take D and then B as they come after the recovery:

1. B was acknowledged, D followed, and both were lost. B's events should stay deleted.
2. Only D was ever sent, and was lost. B is new, or has waited since before D without reaching a shard. Its events must count.

A backup that an earlier build made without a cut leaves the state of the first pair, with the restore in place of the loss.

**The fix for backups.** A backup chooses what it holds, so it need not get into that state. It brings each snapshot forward, by replaying the log, to a causally consistent cut (`internal/backup/cut.go`):
with a delete, a drop or a change of settings, it holds every call and batch of that dataset which was acknowledged before that was sent. No format changes, and the cluster does nothing new.

- *Reading shards again* was tried first. Its rounds are bounded, and with eight datasets that were each dropped several times a second, and a lossy link, one backup in eight was still wrong.
- *A cut at one stamp* was not built. It is only as good as the clocks, and a delete can follow a batch by a millisecond.
- *Further passes of confirmed positions* alone never end under constant calls, since each pass takes in new ones. In the test they used up all 32 rounds.
- So the passes are bounded by the calls themselves: what a shard took after it had heard of a call did not precede that call. Over 1,000 seeds of the test, that took 2 to 6 rounds.

**No backup without a cut.** At first a run that found none in two tries read the shards again, finished, and warned. Now it tries four times and then fails, which leaves the last backup as it was.

- *A log is trimmed under it.* The next try starts from new snapshots and pins.
- *Calls overlap for 32 rounds.* With 16 clients deleting without a pause in each of 6 datasets, one run in 20 needed a second try, and none a third. With 4 clients none took over 7 rounds.
- *[A snapshot leaves keys out](nz1-large-shards-had-no-backup.md).* Such a state refused batches that the log had saved, and had another digest of its keys at each mark, so a large shard would never have had a cut.
  The replay now takes the log's verdict on whether a key was new (`Machine.Follow`), and still checks every other verdict.

A run that failed or was refused also left its shards' states in the place. Pruning removes those, but in a place that refuses the cluster no run gets that far. So a run now removes its own, unless it may have written its manifest.

A batch that was still unanswered when the delete was sent may be missing, and land above it. The two were concurrent, so either order is right.
