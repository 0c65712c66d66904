# Keys: exactly once

**Problem.** A batch may be sent many times, to many nodes, at once. Our own log client also orders
a record twice when a reply is lost. Those are two kinds of repeat, and I first took them for one.

**Options**, settled by argument and by the tests named below, not by measurement.

1. *Give keyless batches a random key, so that one table covers both.* Dropped. The key window can be
   set to seconds, and then a slow copy of a record would count again, with the same blob live twice.
2. *Remember keys, and separately remember blob names until their era closes.* Chosen.

**What I got wrong at first.** I meant to remember only the names of records that counted. But a
record that was void (its shard was not open yet) could then count when a late copy arrived, after its
batch had gone again elsewhere. So void verdicts are remembered too (`TestVoidRecordStaysVoid`). That
also makes a void verdict final, so the uploader can delete its own blob at once.

**Where keys live.** Only on the log's replicas, in arrival order, 48 bytes and an index entry each. Readers
get the verdict with the record, so neither they nor checkpoints hold keys. The price is that a reader
cannot check that part of a verdict.

**Their digest.** So the replicas check each other. Each table keeps a running sum of its receipts' hashes: hashing millions of them at a mark would stop the
node. A mark's verdict has the digest. At first (dbf72b6) the checkpoint record repeated it, and a replica whose own differed raised an alarm. It could not halt: the
digest in the record may be the wrong one, and then every good replica would halt on a committed record, again after each restart. But a model's review showed what
an alarm leaves open: the odd replica can be or become the sequencer, whose verdicts alone reach writers and readers, and it would count repeats until a person
came. Only a majority can tell who is odd, and only the log can ask one. So the log now compares a running hash of all verdicts, which covers the catalog and the
control log too, and rebuilds the minority ([log.md](../docs/internals/log.md#replicas-that-disagree)). Holding each reply until a follower had applied the record
would close the last gap, at a second round trip for every append. I did not build that.

**UUIDv7 keys.** A key may be five minutes in the future. If it were forgotten one window after its
arrival, it would then still look young enough to accept. So the window runs from the later of its
arrival and its own time (`TestKeys`).

**Deletes.** The home shard remembers the key and the list of shards. Other shards remember the home
position, and the highest one that they have forgotten, so they can refuse a very old copy without
comparing two shards' clocks.

**Later.** [Receipts were packed, and are written once](receipts-once.md).
