# FNC1: A current control view opened the fence to logs that were rolled back

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestOnlyOneClusterOwnsAStore` ("a current view of a log that was rolled back") in internal/control
- Cost: a small read of the control log at each look at the claims. Nothing is collected while that log is down
- Format: the control log answers the question `ownership` with that part of its state. d33a325 answers with all of it, which serves too

**How it showed.** Log and ingest disks were swapped for snapshots while the retention node ran on. It deleted the blocks written since. So did one that started anew and borrowed a blob node's view.

**Cause.** [The fence](a7-clone-of-a-whole-disk.md) compared the store's claims with the process's view, which never goes back, and so had the claims that the log lacked.

**Fix.** Every look asks the log itself. Comparing positions would not do, since the old log catches up. Nor would the view while the control log is down, since rolled-back shards may serve before it does. The test's case "the control log is down" allowed that deletion, and now forbids it.
