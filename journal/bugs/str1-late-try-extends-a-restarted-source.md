# STR1: A late try extended a source that had begun again

- Status: fixed
- Kind: deleted data returns, and lost data
- Found by: a model's outside test of d33a325, from a model's review of the design
- Test: `TestALateTryLeavesTheNextSourceOfItsNameAlone` in internal/ingest, and `TestNoRecordTouchesALaterIncarnation` in internal/shard
- Cost: about 10 bytes in the record of a source's batch, and up to 7 KB in each shard of a dataset whose sources have been deleted
- Upgrade: the whole fix takes effect with `upgrade finalize`. A try that was on its way when its source ended now gets 409 with 0 for both offsets, also if the source has begun again
- Format: sections 141 and 142, in records of sources, catalogs and the reply to `AskSources`, at cluster version 3

**How it showed.** A try of offsets 1-2 was held, and its retry saved. The dataset was dropped, and the sender began again at 0-1. The held try was then saved, and the real 1-2 was told that the source's next was 2.

**Cause.** A try's date was compared with the source's end only if the source did not exist.

**Fix.** A try belongs to the incarnation that stood when its request began to arrive. A source keeps the time at which the last one of its name ended, and the shard voids any batch or `DELETE` that may have arrived by then (`shard/incarnation.go`). That time is part of the source, so it goes through handovers, checkpoints and rollbacks.

The refusal gives no offsets, since the new source's could read as "already saved". The Go client's `SourceWriter` took such a refusal for having overtaken its predecessor, and would have sent the batch again with a new date. It now stops.

**The same mistake elsewhere.** The test holds a record of every kind, ends and remakes its dataset, source or rule, delivers it, and compares all that a caller could see. A kind that it does not know fails it. One more kind had the mistake: a replacement that was held past a drop, and never repeated, replaced the next dataset's events. It is now judged as a delete is.

**What would not do.** Comparing a try with the start of the new source needs no format. But every date allows a second for stalls, so it would refuse a source's second batch. A number that the ingest node reads misses a try that is held before that read.

**What is left.** A try that reaches the cluster after the end is a new one, as far as any node can tell. Only metadata in `Shardlog-Source-Follows` keeps it from a new source with the same next offset.
