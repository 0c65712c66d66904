# Repartitioning

**Problem.** Every try of a batch must meet its receipt, while keys change shards and any node may stop
at any step.

**The invariant.** At most one shard accepts a key, and it has every receipt remembered for it. A shard
accepts a key if it owns it at the new width, and either owned it at the old one or has had the last
Open from the shard that did. So keys that stay put never wait, and each moving key waits only for its
own two shards. The shard count need not be a power of two, so one shard can both give and take; any
record of a change therefore acts as its fence.

**Departures from the starting design.**
- *The read set is one number,* the count of shards from the home shard on. A list would be 8,192
  entries in every reply and checkpoint. The price: an empty shard stays in the set while a later one has blocks.
- *Retention records carry no settings version and no time.* Each shard works out `before` from the
  record's stamp and its own copy of the settings. A paused worker then has nothing stale to say.
- *Settings change by compare-and-swap.* Otherwise a delayed copy of "keep one hour" could land after an
  acknowledged "keep a year" (`TestDelayedSettingsCannotUndoLaterOnes`).
- *A drop is a shrink to one partition, a delete of everything, and a flag.* I considered a generation
  number in every record and cache key. With one partition the home shard alone can tell whether a batch slipped in.

**Autoscaling** samples only the home shard, since keys spread evenly. A load 50 times higher cannot
justify 256 times the partitions if the width only follows the load. So a load past eight times the limit
is given 16 times the room, on the guess that it is still rising; an ordinary one is given 1.5 times.
That guess was later kept to datasets of 16 shards or more, because of what it did to a backfill (cb97efd): it left the dataset far too wide, and [each group of shards has its own views](views.md).

**Checked** by running the real state machine through all 83,160 orders of a shrink, a regrowth, three
tries of a key, a narrowing and a stale Open (`TestModelOfKeyHandover`). The search finds both planted
mistakes: reading receipts before the fence, and seeing a shard empty before it.

**Measured** in `TestSplitAnswers` at full size (8,192 shards, one run, a shared machine). By request, 32 to
8,192 partitions took 0.45 s and back 0.88 s, and the slowest batch waited 0.48 s and 0.89 s. By
autoscaling, growth was done 7.7 s after the load jumped, and the slowest batches waited 0.45 s and 0.64 s. Most of
those 7.7 s is deliberate: the window in which a rise is first seen understates it, so the worker measures one more.
