# A7: A clone of a whole disk deleted the original's blobs

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestACloneDeletesNothingInS3` and `TestACloneDeletesNothingInSharedFolders` in test/scenario, `TestOnlyOneClusterOwnsAStore` in internal/control, `TestTheLatestClaimsOutlastAPowerCutOnAFullDisk` in internal/blob/blobserver
- Cost: about every 10 s, a control record and a small write to each blob node or to S3, and a read of the claims by each ingest, compactor and retention node. One more read before each deletion. Collection pauses for 30 s after an accepted loss of the control log, and in a retention node that can't learn the control state
- Upgrade: the fence holds from `upgrade finalize` on. A cluster whose log disks are all rolled back without its blobs then refuses batches until `recover --original-is-gone`. On S3, a policy that names prefixes must allow `claims/`.
- Format: from cluster version 3, the control records `claim_store`, `lapse_claims` and `take_over_store`, the state's `ownership`, a blob node's `CLAIMS`, and `claims/` in S3. The call `blob.claims` is made before that too, and d33a325's "no such method" counts as no claims.

## How it showed

A clone has the original's id, secret, path, inode and birth time. It took the blocks that the original had written since for orphans, and collected those that both named once it had merged or dropped them.

## Fix

A claim is a process's random run id and a time. It goes to the control log first and to the store second, so no crash leaves the store ahead of its own cluster. The log keeps each run's last claim, like a version vector, so a claim that it lacks is another cluster's, however far either log has got.
Whoever finds one deletes nothing, acknowledges no batch that the owner would delete, and makes no claim. Two that start at the same moment may both claim, and then both stop until an operator chooses.

An accepted loss or the operator's word lets the claims lapse. The cluster adopts the foreign ones if no more come in three periods, so even a wrong word takes nothing from an original that runs.

| Option | Why not |
| --- | --- |
| A lease in the store | The clone would take over whenever the original is off |
| The log's position as the token | A clone's log gets there too |
| A fence for each shard, by its checkpoints | A clone would get the shards in which the original is idle |
| Claims as ordinary blobs | Two clusters may share one node of four, and a full disk takes no blob |

## The guesses stay

`up`'s note of its folder is not replaced. If the original has not run since the copy was made, the fence gives the store to whichever starts first, while `up` refuses the copy. It also gives a harmless copy its own secret and lineage of backups.

## What no fence can tell

Stop a cluster, clone its disks, and start the clone. In one history the original is scrapped: that is a move, and must collect. In the other it is started a week later. Until then every disk and message is the same in both.
So the clone owns the store, and the original is refused when it returns. The same goes for a running original that stops, or can't write to the store, before its next claim, about 10 s after the snapshot.
`TestAStoppedOriginalKeepsItsStoreFromACloneThatStartsFirst` shows it, and is expected to fail.
