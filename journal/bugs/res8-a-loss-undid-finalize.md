# RES8: An accepted loss could undo `finalize`, and documents with ids then counted twice

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAnAcceptedLossDoesNotUndoAFinalizedUpgrade` in internal/control
- Cost: none measured. In a cluster that has had an accepted loss, a `finalize` that fails halfway takes effect all the same

All that was left of the control log was a disk from before the upgrade. After `recover --accept-loss` the cluster ran at the earlier version, on shards with the later one's data.

**The cause.** The active version came from the control log and the cluster file. It ignored the floor that `finalize` writes into every node's folder.

**The fix.** Once the control log has had a loss, a node also goes by its folder, and it raises the log again. A restore takes the version from the backup's manifest, which is read after the shards. The shards [void stale writers](wri8-a-starting-gatherer-saved-repeats.md) meanwhile.

The first version of the fix raised the log at once, and the cluster then could not store a block. A log's first raise takes any loss before it for one of an earlier release, and so ended the permission to take the blob store over. The raise now waits for that, and for the check of dropped tenants.
