# Repeating a lost delete by its positions

## The problem

After a restore or an accepted loss, the repeat of a lost delete must take the events from before it, and spare the later ones. Cluster version 3 decided that by times: the time of the first answer (`acknowledged`), a key's time, stamps, and the names of blobs. Each of those can trail or lead, so each fix left a narrower window ([LST3](bugs/lst3-a-period-that-ends-while-stamps-trail.md), [LST5](bugs/lst5-a-replay-took-batches-whose-stamps-trailed.md), [KEE2](bugs/kee2-acknowledged-left-events.md), [RET2](bugs/ret2-a-repeat-was-refused-for-earlier-events.md), [STL2](bugs/stl2-a-slow-senders-batches-look-earlier.md)). The delete's reply already had the order: a position in each shard.

## The rules

1. **A shard's log is a chain of histories with gaps between them.** A position is in the chain, or in a gap, or neither. In the chain, the shard has the delete. In a gap, every event from before the gap preceded the delete, and every other followed it. So each block has the history in which it was saved, compaction never mixes histories, and the repeat hides rows only below the gap.
2. **Any other removal under a key from an earlier epoch gets its receipt if it is complete, and otherwise 409.** It no longer matters what the call would match, so nothing searches blocks.
3. **A rollback gives each home the keys of the deletes that only other shards have kept,** so the home decides alone ([RET3](bugs/ret3-a-new-delete-needs-shards-that-were-left.md)).

`writer/replay.go` went from 408 lines to about 100. The shard gained 160 for the lineage. Its 340 lines on dates stay, since they apply stored records and answer nodes of version 3. `AskLater` can go with version 3, but for the epoch's time.

## What the first design got wrong

It was tried on a model first: 150 random stories with one to three rollbacks, each to any earlier state, also of an abandoned history. Of 900 repeats, 856 were exact and 44 refused. All refusals had three rollbacks. None took or left a wrong batch.

- **"A position between the gap's ends is lost" loses data.** Histories are numbered at random, so that two restores of one backup don't collide. Restore to history 500, delete, restore the same backup to 200, save a batch, and restore that to 900. Position 500 lies in the gap from 200 to 900, yet the batch came after it. So a position is placed by its history, never by its size. One of an abandoned history is placed only if the chain has a single gap from the very first history, which covers a restore that is done twice. Otherwise it is 409. With that test removed, the model fails.
- **A salvage is not the only thing that comes back.** A round can reinstate a lost replacement's block. A delete from before it must spare it, and one from after it must take it. It now counts as a salvage at the replacement's position. Both must outlast a later restore, which used to clear them.
- **The repeat can't use the caller's key.** A home that has kept the first try would answer with its receipt, and an old UUIDv7 would be `key_expired`. Taking the same rows twice does no harm, so each repeat has a random key. It returns the first positions, since a client that kept the repeat's own would take too much after a second rollback.
- **It goes to every shard, also those that take nothing.** Otherwise a shard that joined later would go on taking replayed batches by a stale screen.
- **A restore had no time,** and a key's age was judged by when the asking node had started. That was harmless while a refusal also needed a match. Under rule 2 it would refuse new keys after every restart of a node. The restore now notes its time, and the node's start only caps that.

## Options that lost

| Option | Why not |
| --- | --- |
| 409 if events from the replay period match, since they may be replays | It needs blocks' dates again, or it refuses the plain case of senders that have resumed. The repeat would then not work "at any later time". The reply counts the matching events that stay instead, and the procedure repeats deletes before batches |
| Mark blocks from `finalize` on | It splits every dataset's compaction once, for clusters that may never have a rollback |
| Prepare and commit for each delete | A blind replay repeats the prepare too |
| Probes for a rollback of version 1 | They raced with batches ([KEE7](bugs/kee7-a-refused-delete-was-half-done.md)). The home's word on that rollback's time is enough |

## Costs and limits

These are from reading the code. A new delete under a key makes two more reads of its home. After a rollback each block takes a byte or two more in a checkpoint, and a shard that went back keeps one more series of blocks for each rollback. A repeat has its dataset's views and slices built again.

- A lost drop has no positions. With senders resumed, its events are deleted by their own times. `acknowledged` could do that exactly where clocks were right.
- A delete that never had a reply has none either. Its sender was told that the outcome is unknown, and is now told to use a new key.
- A rollback from before `finalize` has marked no blocks, so its lost positions are refused. A restore by this build makes a cluster of version 4, whichever build made the backup.
- Two histories that know nothing of each other get the same number about once in 1,024. A position of one then passes for the other's, as it does for every reader of positions.

## Given-up blocks expire

The blocks that only lost records name used to stay until an operator discarded them, and each later delete was erased from them row by row. That missed earlier removals, conditions in checkpoints, expired events, and datasets that no shard knew ([NZ2](bugs/nz2-given-up-blocks-are-collected.md)). Now each goes whole, after half of its own dataset's `erase_within`, and the dataset's deletes stay listed until then.

- **The shortest `erase_within` of all** would have been one deadline for a hold, but one tenant's setting would then destroy another's blocks.
- **A shard forgot its retired deletes all together,** so a dataset that waited 3.5 days would have held up a neighbour that promises ten minutes. `Collected` now names the datasets to leave out. The design had missed this.
- **A drop resets `erase_within`,** and a purge takes the name. So both still take their dataset's blocks at once.
- **A checkpoint has no dataset** but has conditions, so it goes by the shortest setting in its shard.
- **Waiting deletes would have filled `pending_deletes`.** They are left out of that count, like those that wait for a blob node.
- The deadline goes by the witnessed time, as retention does. Nothing is discarded while a live block of the shard is unreadable.

We expected to delete 280 lines. The sweep that replaced them is 300, since it must still list, attribute and wait. It reads no block and writes none.

Two edges are left. If a second loss takes the record of an earlier build's hold, those blocks count as the second loss's and expire. And after `--discard-given-up`, a delete can leave the list up to ten minutes before the blocks of a shard that its dataset has left are collected.
