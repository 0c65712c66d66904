# The marks of deleted rows live in blobs

**The problem.** A hidden row tells a retry that its event was deleted. Once the row had left the blocks and its claim had gone, nothing did, and the event came back within its key window ([KN8](bugs/kn8-batched-anew.md)). The first fix put the marks of erased rows in the compaction's record and in the shard's state. That had four holes: blocks that a delete or a replacement removes unread, a cap of 65,536 marks, shards that the dataset had left, and shards that had yet to hear of a replacement. It also took up to 4 MB for each dataset and shard on the log nodes, outside any budget.

**The rule.** A deleted row that leaves the live blocks leaves its mark in a tombstone, which is a block that only lookups read, until a key window after the delete. `internal/shard/tombstones.go` has the state. `erased_marks.go`, its cap, its question and the second phase of each lookup are gone.

| Option | Result |
| --- | --- |
| 503 for every lookup that meets a removed block's times, for a key window | It refuses the new events of a reload for an hour after each replacement. Kept only for marks that can't be stored. |
| Keep removed blocks whole for a key window | Nothing to write. But `erase_within` can be 10 minutes, and a delete must free a full store. Not built. |
| Leave blocks with ids live and wholly hidden, for the compactor to erase | Readers rely on there being no such block, and a replacement's generations on its removal. Not built. |
| Hold the shard's floor until the marks are copied | The least code. But one large delete, or one silent block, would stop the trimming and collection of every tenant in the shard. Not built. |
| **The removed block is its own tombstone, until a worker strips it** | Chosen. The record that removes it leaves no gap, and only that dataset's erasure waits. |

## Details that took thought

- **Which blocks.** A block says whether it may have ids, and a merge passes that on. Other datasets get no tombstones and no delay.
- **Erasure.** A delete counts as erased once the floor has passed its retirement. Each rise of the floor therefore moves the retirement up while a whole tombstone may have the rows, as `Postpone` does for readers. No other part of erasure changed.
- **No times.** A time is a value of the event, so stripped rows have none, and the catalog has only the range of the blocks that they came from. A lookup that passes a tombstone's filter reads all of its marks, so one has at most 65,536, or 1 MiB. They are in the order of their rows, so a resent batch meets one or two.
- **Marks that can't be kept.** If the block is lost or the store is full, the tombstone stays without a blob, and lookups that meet its times get 503 until it ends. So giving up is always safe, and the worker need not confirm a loss. The price is that deleting a lost block's times frees such lookups only after a key window.
- **Old deletes.** An erasure pass applies days of deletes at once. Only the rows of the last key window's get tombstones. The first fix kept them all, and so answered 409 for documents that were deleted long before.
- **Backups** have tombstones, as they had the marks in the state.

The log's state takes under 80 bytes for each tombstone, so about 1.2 KB for a million deleted events. Lookups ask each shard once, where they asked twice.

## Tests

The fault checker's feature `marks` fills small datasets, waits until their claims have gone, removes the documents in each of three ways, and resends them. A run fails unless a tombstone was stripped and a lookup found a mark in one. It caught both planted bugs: a block that is removed unread leaves no tombstone, and a merge leaves none.

## A wrong guess

Tombstones first ended with a `Release`, a key window after the delete by the stamps, as hidden rows always had. But neither an outage nor a leap of the clocks counts in a key window, and the end of an outage is just when shippers resend. Both now go by the shard's service. Readers do not know that, so a worker asks the log for it and appends an `EndTombstones`.
