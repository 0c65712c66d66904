# CM8: A blob node that restarted forgot a late upload

- Status: fixed
- Kind: security
- Found by: a model's reading of the code
- Test: `TestALateUploadIsToldOfAfterAPowerCut` in internal/blob/blobserver
- Cost: an fsync every two minutes, and before a put that is older than all recent ones
- Format: a blob node's `ARRIVALS`, which d33a325 ignores

## How it showed

[Listings tell the oldest era](../proving-erasure.md#uploads-that-turn-up-late) that a node was given lately. After a restart they told none, so an orphan with dropped or expired events waited for the search of the whole store.

## Fix

That era is on the disk before the upload is, and a starting node counts it as having just arrived. Reporting "any era" after each start would have needed no file, but would search the whole store, which is what takes too long.
