# CM8: Deleted events outlasted erase_within in an upload that had never committed

- Status: partly fixed
- Kind: security
- Test: `TestAnUploadThatNeverCommittedGoesInTimeForTheShortestErasure`, `TestAnUploadThatTurnsUpAnHourLateGoesInTimeForTheShortestErasure`, `TestTheSearchForRecentOrphansSkipsOtherEras` and `TestTheSearchForRecentOrphansLeavesGivenUpBlocks` in internal/retention; `TestALateUploadInALargeStoreGoesInTimeForTheShortestErasure` there is expected to fail
- Cost: an upload must be committed within 2 minutes, not 5, or is made again; up to three workers each list about a page for each shard every minute, and a store of up to 500,000 blobs whole every 2 minutes, which is up to about ten times the listing of before (S3 charges for it)
- Known issue: An upload that never committed may have copies of deleted events. If the store has over 500,000 blobs (or had, in the last 6 hours) and the upload turns up more than 30 minutes after it was named, as from a node that was paused or away for that long, or if it was named in the minutes around an accepted loss, it waits for the search of the whole store. Its bytes then stay for 15 minutes more (25 in an idle shard, and several times that while the first retention worker is down) and the time that the search takes, which can outlast a short `erase_within`. No query sees them. If the deadline is binding, set `erase_within` that much shorter than it.

**How it showed.** An ingest node was killed during an upload, and the batch was sent again. Once the cluster was whole, one of its events was deleted, under an `erase_within` of 10 minutes. After 13 minutes it was still on all three blob nodes. That breaks promise 75.

**Cause.** The first upload was an orphan, which no delete reaches. It had 5 minutes to be committed, waited up to 10 for a search, and 5 more for the blob service's erasure. In an idle shard the first search only closed its era, which cost another 10.

**Fix.** Nothing says whose events an orphan has, so all must go within the shortest `erase_within` that a dataset can have.

- A second search comes every minute. Names sort by shard and era, so it lists each shard's last half hour and skips the rest. A worker that has just started looks back for a day.
- If it has to close an era, it asks again at once.
- An upload has 2 minutes to be committed. That was never a matter of safety: a record closes the era, and a later commit is void.

Together: 5 s for a compactor's lead, 2 min 10 s, 1 min, and 5 min 1 s, which leaves 1 min 44 s for the search itself.

A third search is for a blob that turns up later than that. Every 2 minutes, each of the same workers lists the whole store, unless it has found more than 500,000 blobs there in the last 6 hours.
Such a blob's era has long been closed, so with the blob service's 5 min 1 s that leaves 3 minutes for the search.

**What it leaves to the search of the whole store,** which still comes every 10 minutes: in a larger store, a blob that turns up more than half an hour after it was named, as from a node that was away for that long, and the eras that [an accepted loss spares](nz2-given-up-blocks-are-collected.md).

**Why that is left.** A name says when an upload was begun, and nothing says when it arrived, so only a listing of the whole store finds every late one. That takes minutes to hours on a large store ([sizing](../../docs/sizing.md)).
A longer look back, or a higher count of blobs, only moves the limit, and costs in proportion. What is left to try is for blob nodes to list by arrival, which S3 can't do.
