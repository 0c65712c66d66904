# A backup's cut across shards

**Problem.** A backup reads each shard at its own moment, while datasets are repartitioned. A home shard from before a widening does not list the shards that have since taken batches. A shard that took keys
over can remember a batch that came after its own shard's snapshot, and would tell a resend "duplicate" for events that are not there. A shard can remember a delete by a position that its restored home has yet to reach.

**Options.** None was timed: they differ in what they can promise.

1. *A consistent cut:* a marker through every log, as in Chandy and Lamport. Handovers go through ordinary clients, so each would have to carry the marker. That changes the write path for a rare reader.
2. *Read the homes again, and retry if any changed.* It never finishes in a fleet where some dataset is always being resized.
3. *Hold up changes of width during the snapshots.* That needs a lock, and a backup that dies holds it.
4. **Take any snapshots, and work out again at the restore what spans shards.** Chosen. Only the route, the read set and the place of each key do, and all three follow from the blocks and receipts that the snapshots hold.
   It is one pure function, and the cluster needs one new question and no new record.

`TestEveryPairOfSnapshotsRestoresSoundly` restores every pair of moments of two shards, while a dataset is created, resized four times and dropped. The test on real processes is weak on this point, since its
snapshots are only milliseconds apart.

**Later,** that proved too little for callers who send lost calls again. The snapshots are now [brought forward to a consistent cut](bugs/ck5-resent-batch-lands-above-its-delete.md), with the calls themselves as markers. The restore still takes any snapshots.

**Restoring without a running cluster.** Replaying the state as records would need a record that sets a state, which is a way to ruin one. The logs and blob volumes are formatted with their contents instead,
so a restore that fails has never served. The price is that it fills one machine's folders.

**Wrong guess.** Positions were to carry on where the backup ends. Then a new delete in the home shard can get the position of one that another shard has already, and that shard skips it as a repeat. Hence the new history.

**Onto several hosts,** each host works the same states out of the same backup, and keeps its own part. The other way, to restore on one machine and copy the folders out, needs one disk as large as all of them.
The danger is two hosts that restore different backups, whose logs would then disagree from their first position, so the cluster file names the backup.

**Not done.** A snapshot is one reply from a log node, so a very large one [leaves out its oldest keys](bugs/nz1-large-shards-had-no-backup.md).
