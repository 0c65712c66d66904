# FLT3: a delete bars samples that it never took

- Status: fixed
- Kind: lost samples, whose sender was told
- Found by: a model's outside test of [the fix for samples](../deleted-samples.md), in no release
- Tests: `TestADeleteBarsNoSampleThatTheDatasetNeverHad` and `TestADeleteSucceedsOnlyOnceItIsNarrowed` in internal/ingest, `TestOnlyDeletedSamplesAreLeftOut` in internal/compactor, and the checker's `--also samples`

**How it showed.** `job = 'api'` is deleted. A series that the cluster has never seen then delivers a matching sample of 30 s ago, and gets 400. Prometheus drops it. fe104f07 saved it. No acknowledged sample is lost.

**Cause.** The home keeps the delete's condition and the dataset's range of times, and not which samples were taken.

**Fix.** The condition only picks the samples that are looked up. One is left out if a deleted row or a tombstone has its series and its time. Whatever drops deleted samples now leaves a tombstone, as it does for events with marks. That is a block of samples whose only label is the series' hash, and whose values are zero (`block.Traces`). Once `erase_within` has had the condition erased, all samples of the delete's range are looked up, where they used to get 503.

A lookup proves that a sample was not taken only once every shard has had the delete. The home knows that from `NarrowRemoval`, so a delete now fails if that record does, and its retry sends it.

| Option | Why not |
| --- | --- |
| A mark for each deleted sample | 16 bytes each, so a large delete would fill the disks that it was meant to free |
| A range of times for each series | It still drops a sample that comes out of order, as a backfill's do |
| Keep deleted rows unmerged for the key window | Each delete would stop an hour of merges, and `erase_within` may be shorter |

**Where the condition still decides alone.** A delete that has not succeeded may yet take the sample. A delete that is repeated by its positions must keep out samples that the rollback lost, and no node can tell those from new ones. A replacement bars all earlier samples, as before. That could be looked up too, but a dataset that has been replaced by events takes no samples.

**Cost.** These are from the code, and were not measured.

- A block with a matching late sample reads each block and tombstone that may have deleted samples of its times. It gets 503 if one of those, or a shard, can't be read.
- Deleted samples keep a tombstone for the key window, with their times and 16 bytes for each series. Those are not joined.
- A block of samples that a delete removes whole is freed only once it has been stripped.
- A write that matches no delete, and a shard without matching rows, pay nothing.
