# A7, NR1: `up` on a copy of a cluster's folder destroyed the original's blobs, and a copy's backup replaced the original's

- Status: fixed
- Kind: lost data
- Test: `TestACopyOfAFolderCannotReachTheOriginalsBlobs` in internal/launch, `TestACopyOfAClusterDoesNotReplaceItsBackups` in internal/backup
- Cost: one flag after a move; `DIR/folder.json`; the field `copy` in a copy's cluster file, which earlier builds refuse
- Upgrade: `up` refuses a copied folder that has `--blob-store` or joined nodes until it is given `--original-is-gone`. Any other copy needs its own place for backups.

**How it showed.** A copy that was started beside its original deleted, within 45 s, every block that the original had written since: from S3, or from a blob node that had joined.
By reading (NR1), `backup` of a copy, or of a cluster whose folders were all rolled back, took the original's place and pruned the backups that had the later events.

**Cause.** The copy has the original's id and secret, and its logs name none of the later blobs.

**Fix.** `up` notes its folder's path, device and inode, since a copy in a container has the same path. In another folder it refuses a cluster that shares a store or nodes, until the operator says that the original is gone.
Any other copy gets a new secret, for the sake of nodes that only the control log lists, and a `copy` id that backups record. `backup` also refuses to follow a backup whose positions are ahead of the cluster's.
A restore already had its own id and secret. A clone of a whole disk at the same path can't be told from the original by anything on it: [the store's fence](a7-clone-of-a-whole-disk.md) is for that.
