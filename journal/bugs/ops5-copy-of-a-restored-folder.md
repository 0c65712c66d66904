# OPS5: A copy of a restored folder deleted the original's blobs in S3

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestACopyOfARestoredFolderThatNeverRanIsACopy` in internal/launch
- Cost: none
- Upgrade: a folder that d33a325 restored, and that has never been started, can't be told from a copy at the same path. Start it once before you copy it.

**How it showed.** A restored folder was copied before its first start. The original ran, was renamed, and took events. The copy was then started under the first path, served, and collected those events' blocks as orphans.

**Cause.** `Restore` wrote no `folder.json`, so `up` took whatever lay at the recorded path for the original.

**Fix.** Whatever founds a cluster notes its folder before the topology gets its name.
This goes by the folder. [The store's fence](a7-clone-of-a-whole-disk.md) came later, and stops such a copy too.
