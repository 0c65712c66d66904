# Each receipt once, and in 46 bytes

**Problem.** `fleet` sends 57,000 keyed batches a second. Each checkpoint repeated its shard's latest 8,192 receipts, which came to about 380 MB/s after seven minutes, four times the fresh blocks. And an hour of its keys would take 78 GB on the log nodes, at 127 bytes on each replica.

## Memory

A receipt was 72 bytes in a slice, and a map repeated its key. What it must hold is a key (16), a hash of the content (28), a position, a time and a shard.

| Option | Bytes | Finding, adding and forgetting a key, among 4 million |
| --- | --: | --: |
| A slice and a map | 127 | Not measured |
| Chunks of 256 that keep only the bytes in which their receipts differ, found by hash chains as in LZ77 | 45.5 | 7.6 µs |
| **The same chunks, and a table like F14 with four-byte slots** | 45.9 | 0.97 µs |

Each is one run of `BenchmarkAddAndForget` on a shared machine. The chains needed no deletion, since receipts leave in order, and I chose them for that. But each step of a chain missed the cache twice, and the oldest receipt is at its end. They were never on main.

A chunk knows nothing of what its bytes mean. So the shard's number, the hash's mark, a selection's constant tail and the high bytes of positions and times all go by one rule, and any receipt still fits. Snapshots and digests did not change.

**Those figures need a shorter hash.** With all 224 bits a key takes about 58 bytes. From cluster version 4 a batch's receipt keeps 128, as many as of its key. [S9](bugs/s9-other-content-passes-as-a-repeat.md) was a search through 64 bits, which took 2^32 tries. This takes 2^64, by a sender who chooses both bodies and harms only itself, and 2^128 against a body that someone else chose. Calls and deletes keep all 256.

The shard shortens the hash, and not the writer. A row's mark is made from the whole hash, so a writer that changed hashes at `finalize` would give one batch two marks.

The index is built again whenever a table has grown by a fifth, under the log node's lock. By arithmetic that is some tenths of a second for 14 million keys in one partition. The slice was copied about as often.

**The ledger** still weighs a key at 130 bytes in a node with few busy shards, since a snapshot takes about 70 more. Snapshots are taken one at a time, so the weight falls to 65 as keys spread over more shards.

## Checkpoints

The receipts are there for a salvage alone ([NR4](bugs/nr4-salvaged-batches-have-no-keys.md)), which must find all that it found before.

| Option | Fault |
| --- | --- |
| Each trailer has what is new, and old checkpoints are kept | They hold deletes' texts, which must be erased |
| One file for each shard and checkpoint | A quiet dataset's share reaches back for the whole key window, and would keep its busy neighbour's receipts for as long |
| Files by ranges of positions | Handovers and restores leave receipts out of that order, and a reconciliation removes some |
| **A file for each dataset, by ranges of the table's numbers** | Chosen |

The shard selects the same receipts as before. Those that an earlier file has are named, and the rest go into a new file if they are 128 or more, or else into the trailer. A file is believed only if the table's receipt at its last number still has the same hash, and never after a loss, whose records may have collected it. A salvage puts the old trailer together again, so the state machine's part of it did not change. `TestReceiptFilesGiveASalvageWhatAWholeTrailerDid` compares the two byte for byte.

A filed receipt takes about 41 bytes, in place of 68.

**What it costs.** A salvage needs up to 64 more blobs for a dataset. If one is lost, the dataset refuses unknown keys for a while, as when a trailer did not reach back far enough. If one is only out of reach, the recovery waits, as it does for a block.

**When to checkpoint.** A shard was busy after 64 records, so nearly all of `fleet`'s had a round every 12 s, with about a dozen records of its own. It is now busy once its records are four times the size of its checkpoint. A shard that has removed a MiB of blocks hurries as before. The price is that a shard of small blocks keeps its log and its garbage for 90 s, in place of 35.

**Result.** A thirty-second of `fleet` (1,770 batches a second, 512 shards) ran once for 16 minutes. In each minute, checkpoints and their files took 83 to 149 KB/s, which is 8 to 16% of the fresh blocks' bytes, and 12% in the last. The goal was under a fifth. No answer was wrong. On its three crowded cores, 0.13% of the batches got 429, and the cluster's memory grew by half, of which keys explain only a part.

## Wrong guesses

- **Files that a checkpoint gives up can be garbage from its record on.** A shard comes to rest after two checkpoints, with its floor at the first one's mark, just below that record. They are garbage from the mark.
- **The fault checker would write files by itself.** Its partitions seldom get 128 batches between two checkpoints. `--hurry` files 16.

The checker has no accepted loss that needs a salvage. It goes through the writing, loading and collection of files, and tests in one process cover the salvage.
