# NB3: A deleted blob came back when a node that had missed the delete returned

- Status: partly fixed
- Kind: false comfort
- Test: `TestADeleteOutlastsTheAbsenceOfANodeThatMissedIt` in internal/blob/blobserver, `TestHeldDeletesOutlastTimeAndRestarts` in internal/blob/volume; `TestHeldDeletesHaveNoBound` there is expected to fail
- Cost: a new file `DELETES` of up to 16 MiB in a blob node's folder while a peer is away
- Known issue: If a blob node misses more than about 260,000 deletes of blobs, the oldest of those blobs are copied back to its peers when it returns, invisible to queries, until the search for orphans erases them (it runs every 10 minutes); wipe a node that has been away for long before starting it.

## How it showed

The documents admitted it. After 10 to 20 minutes of a node's absence, or a restart of its peers, repair copied its deleted blobs back to them. No query could see those, but their bytes were on three disks again until the search for orphans came round.

## Cause

Deletes were remembered only in memory, and only for 10 to 20 minutes.

## Fix

While any peer is away, and for six rounds of comparison after it is back, a node does not let deletes age, and keeps their hashes in a file.

They are still bounded, since they are held in memory and a node may stay away for ever. Past the bound the search for orphans is what erases such a blob.

## Why it does not fail safe past the bound

Once a delete is forgotten, a blob that only the returning node has looks the same whether it was deleted or is the last copy of an acknowledged put. That put may have had its other copy on a disk that was since wiped, or on a stand-in.
Only the shard's log can tell, and the search for orphans is what asks it. These were weighed, and none was built:

| Option | Why not |
| --- | --- |
| The returning node drops what its peers lack, or wipes itself | It loses that last copy |
| Peers that have forgotten deletes take nothing from it | That last copy is never repaired, and goes with the next disk |
| A Bloom filter, or shorter hashes | A false match deletes a live blob, since a peer's "deleted" is obeyed |
| Refuse deletes past the bound | One dead node stops erasure, and fills the disks |
| Keep the oldest deletes, not the newest | It is safe, but only changes which blobs come back |
| Spill the hashes to disk | It is safe and exact, but no small change. As plain files, each missing copy costs a read for every 260,000 deletes, which slows repair just when a second node fails. It needs an index on disk that grows, and a bound for a full disk |

Copying back errs on the side of keeping data: no query sees such a blob, and the next search erases it.
