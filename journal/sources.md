# Sources

**Problem.** A Kafka consumer that keyed its batches by offset range, and crashed before committing, left 2,500 rows for 1,500 messages. Its batches were cut differently after the restart, so no key matched.
An interrupted `send`, run again, left 4.2M rows for 3.0M. The offset has to move in the record that saves the events.

## Where the offsets live

| Option | |
| --- | --- |
| Beside the receipts, on the log's replicas only | Readers carry nothing. But a checkpoint has only the latest receipts, so a salvage would bring events back without their offsets. Keys can be refused for an hour after that; a source never ages out. |
| In the home shard only | Nothing to hand over, but all of a topic's events would go to one partition. |
| **In the catalog of the shard that accepts the source's key** | Checkpoints, salvage and backups get it for nothing. Every reader holds the sources, so a tenant gets 100,000 and not millions. |

Only the last was built. The table is a sorted slice, so that a mark hashes it without sorting and a handover can page through it.

A giver keeps its copy, since a taker may lose the record that brought it. The price is that `DELETE` must visit every shard that the key can lie on, 14 at most, the owner last. That needs no tombstones.

**One next offset is not enough after a loss.** If shard A saved 0-200 and loses 100-200, while B has 200-300, then going back doubles and going on skips. So a source lists where each run of its batches ended,
a recovery drops the runs that are lost, and `first` rises past a gap. Refilling the gap would need senders that stop at an exact offset, which the API can't ask of them.
A backup could have had such a gap too: its cut knew of deletes and changes of settings, but could read a giver before its last batch and the taker after the handover. The cut now follows handovers.

**No duplicate receipts.** A repeat gets the 409, whose offsets tell the sender all that it needs. That spares a SHA-256 of each body.

## Tries that outlive a drop

A try that was held up would find no source, and start it again in the next dataset. The first guess was to compare its date with the drop's. But every date allows for an unnoticed stall of a second,
so that also refuses a script which drops and then sends. Allowing that second lets real late tries through. So a drop that took sources is answered 1.25 s late, and the comparison is strict.

## Several batches in flight

Batches arrive out of order, and at different ingest nodes. Two designs were run:

- **The sender repairs.** A batch that is ahead gets its 409 at once, and is sent again after its predecessor. This is 8bb6335 with `awaitTurn` never consulting the sequencer and never waiting.
- **The node orders.** A small batch waits for its predecessor, and can share its block. A large one is parsed and stored at once, and waits only to append.

`bench/sources`, one partition, two ingest nodes, with the cluster and the sender on three cores that other work also used. Three runs each, in turn. CPU is that of ingest, blob and log nodes.

| | 1 stream, 300 batches of 5,000: events/s | CPU s | 32 streams, 3,200 batches of 100: events/s | CPU s | Blocks |
| --- | --- | --- | --- | --- | --- |
| Keys, before 8bb6335 | 474k, 545k, 609k | 2.84-3.25 | 163k, 164k, 186k | 1.64-1.69 | 73-88 |
| Keys, 8bb6335 | 512k, 585k, 595k | 3.16-3.37 | 159k, 177k, 199k | 1.50-1.90 | 73-93 |
| Sources, 1 in flight | 281k, 302k, 331k | 3.44-4.16 | 97k, 107k, 114k | 2.71-3.05 | 221-243 |
| Sources, 4 in flight, the sender repairs | 236k, 248k, 265k | 4.12-4.45 | 60k, 68k, 69k | 5.03-5.35 | 271-294 |
| **Sources, 4 in flight, the node orders** | 500k, 501k, 504k | 3.53-3.57 | 162k, 173k, 183k | 1.87-2.04 | 100-111 |

Without ordering, four in flight were slower than one. With it, a source costs 1.1 to 1.25 times the CPU of keys, by the medians. Keyed batches moved by less than the runs differ.

Waiting can deadlock in three ways, each found on paper. Waiting blocks could fill a partition's eight slots and keep their predecessors out, so they give their slots up.
Two shared blocks could each hold the other's predecessor, so a batch gets its turn only as it enters a group. And a block could hold batches 1 and 3 while 2 went alone, so it takes only consecutive ones.
