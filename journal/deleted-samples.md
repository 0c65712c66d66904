# Keeping deleted samples gone

Samples have no marks, so they left no tombstones. A retry undid a delete ([ADM102](bugs/adm102-a-resent-sample-undid-its-delete.md)), and so did a try that a paused node had held ([HIS2](bugs/his2-a-paused-node-brought-samples-back.md)).

## Options

Only the last was built, so there are no measurements of the others.

| Option | Why not |
| --- | --- |
| A mark for each sample | It takes 16 bytes, and a fresh sample takes about 11 |
| Marks that are worked out from deleted samples only | It is exact, but a delete of a billion samples would write 16 GB, and each late write would take a lookup in the blocks |
| Void each try that arrived before a removal | It closes HIS2 alone. A date's earliest bound is a second early, so it would also refuse the writes of the second after each delete |
| Conditions in every shard | A shard that joins the dataset later has none of them |
| **Conditions in the home, and a check in every shard** | |

## How it works

The home lists each delete and replacement of a dataset that takes samples, with its time. The list ages as tombstones do, and the same record ends it. A writer keeps the list that it last read, and sends that read's position and version of the settings with each block. A shard voids the block if it has had a later delete or later settings. So a write asks the home only after such a change, or when its list matches.

A delete bars only the range of times that the dataset's shards had. The first form barred everything up to the delete's own time, and two tests of the contract showed what that cost: a sender that lagged lost samples that it had never sent.

Since [FLT3](bugs/flt3-a-delete-bars-samples-that-it-never-took.md), a sample that matches is left out only if a lookup finds that the delete took it, and deleted samples do leave tombstones. That also ended most of the 503s below.

The screen comes after the upload. Between it and the append there is then only one round trip, in which another delete could void the block again.

A sender's `Idempotency-Key` is new if it was first used after the removal. A UUIDv7 says so itself. The home remembers 4,096 others and never forgets one, since a forgotten key would look new. Past that, only a UUIDv7 is new. The home also keeps [bounds on the keys that it has not listed](bugs/onc2-an-old-key-passed-for-new.md).

A condition may name a person, and `erase_within` may be shorter than the key window. So the condition goes after a quarter of that setting. Samples that are dated before the delete then get 503 until the window ends, since saving them might undo it and leaving them out might lose them.

## Wrong guesses

- A receipt for each key looked enough. But a receipt ends a key window after the write, and the protection must last a key window after the delete.
- A note of the dataset's keys at first had no version. The test of incarnations showed that a held one would touch the next dataset of that name.

## Cost

These are counted from the code, and were not measured.

- A sample takes no more bytes, and a block's record about 8 more.
- A dataset's first samples take two more reads and one append in the home. So does each new key that is no UUIDv7.
- After each delete or change of settings, each ingest node uploads its blocks in flight a second time, and needs the home to be up.
- A block is searched only if it has a sample from before a listed delete, or arrived before one.
- A delete from several partitions takes one more read of the home. If it is of samples, it also takes one of each shard, and an append.
- The conditions count towards `pending_delete_bytes` for their key window.
