# CM8: Deleted events outlasted erase_within in an upload that had never committed

- Status: fixed
- Kind: security
- Test: `TestAnUploadThatNeverCommittedGoesInTimeForTheShortestErasure`, `TestTheSearchForRecentOrphansSkipsOtherEras` and `TestTheSearchForRecentOrphansLeavesGivenUpBlocks` in internal/retention
- Cost: an upload must be committed within 2 minutes, not 5, or is made again; one worker lists up to about a page for each shard every minute

**How it showed.** An ingest node was killed during an upload, and the batch was sent again. Once the cluster was whole, one of its events was deleted, under an `erase_within` of 10 minutes. After 13 minutes it was still on all three blob nodes. That breaks promise 75.

**Cause.** The first upload was an orphan, which no delete reaches. It had 5 minutes to be committed, waited up to 10 for a search, and 5 more for the blob service's erasure. In an idle shard the first search only closed its era, which cost another 10.

**Fix.** Nothing says whose events an orphan has, so all must go within the shortest `erase_within` that a dataset can have.

- A second search comes every minute. Names sort by shard and era, so it lists each shard's last half hour and skips the rest. A worker that has just started looks back for a day.
- If it has to close an era, it asks again at once.
- An upload has 2 minutes to be committed. That was never a matter of safety: a record closes the era, and a later commit is void.

Together: 5 s for a compactor's lead, 2 min 10 s, 1 min, and 5 min 1 s, which leaves 1 min 44 s for the search itself.

**What it leaves to the search of the whole store,** which still comes every 10 minutes: a blob that turns up more than half an hour after it was named, as from a node that was away for that long, and the eras that [an accepted loss spares](bug-nz2-given-up-blocks-are-collected.md).
