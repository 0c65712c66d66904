# Proving erasure

## The problem

`GET …/deletes` is how a user learns that someone's events are gone. It dropped a delete once the old blocks were *collected*. But a blob node only marks a small object dead, and erases it up to 5 minutes later.
Searching the nodes' folders for a deleted value, at the moment when the list turned empty, found it on all three blob nodes. A node that was away, and an upload that never committed, kept it for longer.

## Options

None of these was timed.

| | Why not |
| --- | --- |
| Keep the delete listed for 5 more minutes | A timer would decide what is true. It says nothing of a node that is away |
| Erase each object as it is deleted | Nearly all garbage is fresh blocks, whose segments are removed whole for nothing |
| Erase only the blocks that the last step collects | The bytes are also in those that were collected a minute earlier |
| Have nodes erase everything, for each delete | With thousands of shards, that is the second option |
| **List the shard on every node, then have each erase that shard's dead objects** | Chosen |

The listing finds a copy on a node that missed its deletion, and uploads that never committed, of any age. It costs little beside the pass, which has just read every block of the dataset. A node keeps 4 more bytes for each dead object.

The price: while a blob node is away no delete leaves the list, so their text stays, and counts against `pending_delete_bytes` ([KN36](bugs/kn36-deletes-pile-up.md)). Garbage is still collected. Blocks that an accepted loss gave up are [held](../docs/operations/cluster.md) regardless, like a backup.

## Uploads that turn up late

A drop or an expiry has no list to hold, so those still rest on the search for orphans ([CM8](bugs/cm8-orphans-outlast-erase-within.md)).
The first plan was for blob nodes to refuse a name that is over 15 minutes old. That makes every write depend on a blob node's clock, to shorten a rare wait.
So they take it, and their listings tell the oldest era that they were given lately. A listing also tells whether any node was silent. The search goes back to that era, or to the one in which that node left.

S3 tells neither. It has no node that can be away, and by its documentation it refuses a request that was signed over 15 minutes ago. That was not tried.
A blob node [keeps that era on its disk](bugs/cm8-a-restart-forgot-a-late-upload.md).

## Field names

`{"seen": {"ada@example.org": 1}}` made a name that stayed known, and on the log's disks, until the dataset was dropped.

Forgetting every name that no event has any more is the simple rule, and it is wrong. Delete the only events with an `error_code`, and each rule on that field turns `unknown` and keeps its alerts firing, and each panel on the PostgreSQL port fails.
Nothing tells a schema's `error_code` from a key `ada`, so this is a judgement by shape, and by the delete's own literals. A plain word that the condition does not name stays.
Most datasets have no name of such a shape, and pay nothing. Otherwise the worker reads blocks' headers until it has found them all.

It takes two records, since writers leave out the names that they have seen listed. With one, a batch could bring the name back between the search and the record, and its field would be unknown although events have it.
