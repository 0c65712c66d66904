# NZ2: Blocks that only given-up records name are collected, although the node that has those records may return

- Status: fixed
- Kind: lost data
- Test: the tests of givenup_due_test.go in internal/retention, and `TestGivenUpBlocksKeepADeleteListedAndGoWithADrop` in test/scenario

**Settled.** Given-up blobs [expire whole](../repeats-by-position.md#given-up-blocks-expire), after half of their dataset's `erase_within`, and deletes stay listed until then. That reaches every leftover. Those of a loss from before cluster version 4 wait for the operator, as was promised, and keep deletes listed.

The rest of this page is from before that.

Now [only an operator discards them](../recovery-epoch.md#given-up-blocks-and-retention).

The deletions that an accepted loss voids add no case, going by the code. A blob that so comes back is an orphan, and is collected unless its era is held. Then the lost records may have named it, and it is a given-up block.

## Erasing from them

A block may be the last copy of one event, and hold another that is deleted. So before a shard forgets a delete, a worker writes the dataset's given-up blocks again without its rows, under new names of the same eras, and deletes the old ones. The home does so for all shards, and any other shard for itself. A drop, a replacement or a purge takes the blocks whole. A block is a dataset's by the 28-bit hash in its name, which saved slices now carry too.

A lost removal that is sent again also takes the given-up events that followed its first try, since nothing records their order. The lost records do not name the new blocks.

Still kept until `--discard-given-up`:

- the events of a drop from before the recovery, or of a delete that the home had forgotten by then, unless it is sent again;
- those of a dataset that no shard knows any more, whose drop gets 404;
- blocks from before ab18a17, whose names have no dataset;
- expired events, earlier builds' slices, and checkpoints, which have conditions and fields' names.

None of these was tried.

The rest of this page is the partial fix of ab18a17, which that replaced.

## How it showed

A log node that returns after an accepted loss keeps the records that were given up, but the blocks that they name were gone after a quarter of an hour. Only data whose loss the operator has accepted by name is affected, and no answer is wrong.

## Cause

To the log that went on, those blocks are orphans like any others.

## Fix

A recovery appends `Spare` to every shard. One that lost records notes the eras that they could have named: from its lowest open era to a minute after the recovery. The search for orphans passes over those blobs until one of these is true:

| In any shard, for a dataset that the blob may be of | Then |
| --- | --- |
| A delete is retired, which is just before its rows are collected, or was awaiting collection at the recovery | All go but the blocks that are searched, and have no row that matches it |
| A dataset is dropped, or a delete's text goes without such a search | All go |
| A tenant is purged, or a tenant or a dataset was dropped since those eras began, even before the recovery | All go |
| A retention reaches a block's oldest event | That block goes. While any dataset has a retention, so does every blob that is not a block |
| Half of the shortest `erase_within` has passed since the recovery, or 3.5 days | All go |

**Whose a blob is.** A block's name has a 28-bit hash of its dataset, and each shard says whose each erasure is. If the hash is that of a dataset which some shard knows, only that dataset and its tenant count in the table.
Datasets that share a hash count together. Every other blob may be of any dataset: a checkpoint, a slice, a deletion vector, or a block that an earlier build named at random.
Whatever a shard can't put down to a dataset counts for all, as after a recovery that an earlier build made, or a second loss that may have taken an erasure with it.
The hash decides only how long an orphan stays. Whether a blob is an orphan is still for the log to say, so no live block depends on it.

For a blob that may be anyone's, a dataset is left out of that table if its route has never changed and its home has never lost a record. Nothing of it can then have been in any other shard.

The search is made by a retention worker, at the latest just before it collects the delete's text. It appends `Cleared` to the delete's shard, with the blocks that may stay, up to 8,192. The shard keeps those that every search has listed.
That answers the objection to this design, that a block may be away during the search and return when the text has gone: it is on no list, so it goes. So does one that could not be read in time, and whatever is not a block.
The result is in the log, so it outlasts the worker. After a recovery that an earlier build made, any delete still ends the sparing.

While it spares anything, the worker checks these every 30 s and searches at once if need be, so an erasure does not wait for the usual 10 minutes. A worker that has just started does wait for its first search.
A shard that does not answer does not end the sparing, and does not keep the others from ending it.

## What is left, and why

**Keeping the blocks for good conflicts with promises 26 and 75.** Let a lost compaction merge event A, which only lost records had, with event B, which the survivor has too. Its output is A's only copy. Now B is deleted.
Those promises want B's bytes off every disk within `erase_within`, and a blob is immutable, so that block must go. A can outlast that only if the block is rewritten without B, which needs the delete's condition applied to a block of no known dataset, and a place for the result. That is a salvage command, which does not exist.

**Another dataset's drop still takes a block whose name matches no known dataset,** and its retention and `erase_within` count likewise. That is more than the promises need, and the expected failure shows it.
It is a block from an earlier build, or of a dataset that only the lost records knew, until that is created again.
These ways to narrow it were looked at:

| Way | Outcome |
| --- | --- |
| Leave out the datasets that can't be there | Done, as above. For one that has been wider, no shard keeps how wide it has ever been |
| Let no delete end the sparing, since that ends at half of `erase_within` anyway | Tried: the expected failure passes, and the tests that the blocks go with a delete fail. The delete would leave `GET …/deletes`, which says that it is erased, while its rows may stay for days. To keep it listed would hold its place in `pending_deletes` meanwhile, and so refuse new deletes |
| Search the spared blocks for each delete's rows, and keep those with none | Done, as above. It can't help with a drop or a retention, which go by dataset and not by anything in a row |
| Put a hash of the dataset in each block's name | Done, as above. It helps only with blocks written from then on |
| Take the dataset from the block's header | It has none, and a new version of the block format would help no older block either |
| Trust a hash that matches no known dataset | Not built. Every name from an earlier build would then outlast its drop. It needs the shard to know from which era all names have a hash, and a mistake there breaks erasure |
