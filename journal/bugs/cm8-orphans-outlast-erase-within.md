# CM8: Deleted events outlasted erase_within in an upload that had never committed

- Status: fixed
- Kind: security
- Test: those in internal/retention/eras_test.go and recent_test.go
- Cost: A search of the recent eras each minute, and of older ones after a late upload or a blob node's return

[The store now tells of late uploads](../proving-erasure.md#uploads-that-turn-up-late). That has replaced the search of small stores, and closed the gap, that this page describes.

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

**Why that is left.** A name says when an upload was begun, and nothing says when it arrived, so only a listing of the whole store finds every late one. That takes minutes to hours on a large store ([sizing](../runs/sizing.md)).
A longer look back, or a higher count of blobs, only moves the limit, and costs in proportion. What is left to try is for blob nodes to list by arrival, which S3 can't do.
