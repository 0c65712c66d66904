# NB3: A deleted blob came back when a node that had missed the delete returned

- Status: fixed
- Kind: false comfort
- Test: `TestADeleteOutlastsTheAbsenceOfANodeThatMissedIt` in internal/blob/blobserver, `TestHeldDeletesOutlastTimeAndRestarts`, `TestHeldDeletesHaveNoBound` and `TestStoredDeletesThatWereSpilled` in internal/blob/volume
- Cost: While a peer is away, a blob node keeps 16 bytes on disk for each delete, in new files `DELETES` and `DELETES.N`. Past 524,288 of them, each put and each copy that repair compares takes about 20 small reads in each of a few files

## How it showed

The documents admitted it. After 10 to 20 minutes of a node's absence, or a restart of its peers, repair copied its deleted blobs back to them. No query could see those, but their bytes were on three disks again until the search for orphans came round.

## Cause

Deletes were remembered only in memory, and only for 10 to 20 minutes.

## Fix

While any peer is away, and for six rounds of comparison after it is back, a node does not let deletes age, and keeps their hashes in a file.

At first only the last 260,000 or more were kept, since they were held in memory. Now those that memory has no room for are spilled to sorted files, which are merged so that their number grows with the logarithm of the deletes.

They are forgotten only if the disk can't take them: if over a million wait in memory for room, or if they take over a 64th of a disk that is full. The search for orphans then erases such a blob.

## Why it does not fail safe on a full disk

Once a delete is forgotten, a blob that only the returning node has looks the same whether it was deleted or is the last copy of an acknowledged put. That put may have had its other copy on a disk that was since wiped, or on a stand-in.
Only the shard's log can tell, and the search for orphans is what asks it. These were weighed, and none was built:

| Option | Why not |
| --- | --- |
| The returning node drops what its peers lack, or wipes itself | It loses that last copy |
| Peers that have forgotten deletes take nothing from it | That last copy is never repaired, and goes with the next disk |
| A Bloom filter, or shorter hashes | A false match deletes a live blob, since a peer's "deleted" is obeyed |
| Refuse deletes past the bound | One dead node stops erasure, and fills the disks |
| Keep the oldest deletes, not the newest | It is safe, but only changes which blobs come back |

Copying back errs on the side of keeping data: no query sees such a blob, and the next search erases it.
