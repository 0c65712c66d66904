# Trimming and collection

**Problem.** Logs and blobs must go, while readers of any age replay and uploaders of any age commit.

**The floor** is one number in the shard's state. A Release record raises it to the second newest
checkpoint or the oldest pin, whichever is lower. The worker sends no position, so a paused or
confused worker cannot raise it too far.

**Comparing digests.** The starting design has readers compare a digest when they pass a checkpoint
record, but by then they are past the position that it describes. I considered a rolling hash with a
history of values, and chose a Mark record: everyone hashes the state there, and the log's own hash is
in the verdict. A checkpoint counts only if it matches. The cost is one pass over the state for each
reader and checkpoint, so rounds are stretched for shards with many blocks.

**Eras are seconds, not a counter.** With a counter, an ingest node must learn each shard's era before
it names a blob, and it writes to each of 8,192 shards seldom. A second can be guessed. Safety still
comes only from the record that closes it.

**Coming to rest.** Pins move because of checkpoints, and pins are records. If any record called for a
checkpoint, 16,384 idle shards would never stop. Only records that touch a dataset do.

**What the simulation found** (`test/simulation`). No wrong answer in 600 seeds, but two leaks:
- Readers that came and went left up to a thousand pins and evictions in an idle log. Those now call for a
  checkpoint once they are more than two rounds leave behind. My first fix counted from the
  checkpoint's record and not from its mark, and still left 49 records where the test allows 40.
- A node whose clock was five hours ahead named its first blob five hours ahead. If that upload was
  orphaned, it stayed. Every node now learns the log's time before it names a blob. I first fixed
  this for ingest only, and 8 of 600 seeds showed that the workers did it too.

**If neither checkpoint can be read,** a reader asks a log replica for its catalog. That is the same
state, confirmed by a quorum, so it is no guess.

**What two million records found.** The takeover scenario passed at 20,000 records and failed at full
size, on a badly overloaded machine: queries timed out and trimming did not finish in time. It builds its
long log by refusing checkpoints, as a full blob store would. Reading the code for causes, I found three, and
fixed them together without measuring them apart:
- Each failed round appended a new Mark, and each Mark made every reader hash a list of garbage that grew
  to two million entries. The worker now keeps the image that it could not store and tries that again.
- Collection recorded its progress only at the end, and held up checkpoints meanwhile. It now goes in parts, by itself.
- Each compaction went over the live blocks three times, and now does so once.

All three takeover cases then passed at two million records, on idle 8-core machines. Replay alone ran at
780,000 records a second on one shared core (`BenchmarkReplay`).

**Retention that was lengthened.** The API wants an event that arrives past retention gone within a minute, by a delete whose `before` never falls. We wrote no
delete at all until the new limit caught up, which could be weeks. Three simple ways out each break something worse. A lower `before` brings expired events back, for a
client that sees only the latest one. Hiding rows without reporting it breaks the rule behind every answer. Repeating the old `before` blindly loses late events that the user has just asked to keep.
So the worker repeats it only after reading the times of the blocks that might hold such an event, and replay voids the record if a block came that it had not read.
When one is there the two promises contradict each other, and we keep the event.
