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
