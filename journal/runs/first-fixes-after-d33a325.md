# The first fixes after d33a325

## Outside tests of d33a325, by models

- **Core:** one light run with 35 faults found nothing. Most promises were not checked. Leads: a tail counts a lost block as `missed`, and a view may keep a warning whose rows were deleted.
- **Clients:** CLI1 to CLI5. Values sent by OTLP, Loki, `_bulk` and Arrow came back exact, and highly compressed zstd bodies did no harm. Not tried: gRPC, spans, other compressions and cut links.
- **Operator's tools:** ADM1 to ADM8. Power cuts in backup and restore, and erasure from fragments, held. Not tried: upgrades, joins, zones and `--confirm-members`.

Nobody has yet tried to break the fixes.

## Tests that were corrected, which nobody else has checked

- `TestRepairKeepsToItsRate`: see CI1's page.
- `TestAReplacementThatCannotFenceAShardChangesNothing` chose its batch's key for two partitions, not four, and so sent it to the shard that it had taken down.
- `TestSigningIn` wanted a surplus session refused on every node at once.
- The checker's cluster file named no version, so `mixed-versions` put a build of version 4 beside a cluster at 2. It now begins at the latest, as `plan`'s do.

## CI4

`TestRemovingHostsLeavesRoomForNewObjects` once waited in vain for dead bytes to be reclaimed before it began. Why they stayed was not traced. With those bytes counted as room in place of the wait, a disk filled in 1 of 20 runs, which may be more of STR2. Its setup was then replaced, with the same assertions, and passed 20 of 20 runs on busy cores.

## CI2

The refused batches seem not to be the four senders'. The failing line is the in-process ingester, which `newTakeover` drives with 512 writers on 64 nodes in one process, and any 429 fails the test. A batch is shed after 5 s in a queue. Not fixed.

## An unfinished fix of CON9, SQL1 and SQL2

Commit 3259678c is in the history, but none of it is in the tree. Its three scripts held. It lacks tests and pages, the pins of meaning 4 and of dialect 5, and new expectations in `TestAStringIsATimeBesideOne`. It wrongly refuses deletes such as `(n * 0.5)::int = 3` over integers.
