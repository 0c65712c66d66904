# COR3: A held drop or delete took a replacement that was acknowledged after it was sent

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestAHeldDropOrDeleteSparesALaterReplacement` and `TestAHeldReplacementIsVoidAfterADropThatFoundNothing` in internal/ingest
- Cost: a drop that finds no dataset writes one more record. A drop or a delete that takes over about a second to reach its home gets 503 if a later replacement gets there first
- Upgrade: the fix takes effect with `upgrade finalize`.
- Format: a replacement with section 140 leaves one more entry among its home's calls

## How it showed

A paused ingest node held a drop. Its sender gave up after 4 s and reloaded the table, which queries showed. The node woke, and the drop took the new table. A held delete did the same.
And a table's first replacement, held past a drop that got 404, took the batches that followed that drop.

## Cause

Drops, deletes and replacements have three targets. [STR1's fix](str1-late-try-extends-a-restarted-source.md) let a drop void a replacement, but not the other way round, and only if the drop found the dataset.

## Fix

Whatever ends all of a dataset's events voids the calls that were sent to those. The home remembers a replacement's arrival, and judges drops and deletes by it (`shard/incarnation.go`). A drop that finds nothing notes its arrival as one that finds the dataset does.

One target for all three would change how earlier releases' records replay, and would have a `PUT` of settings void a replacement.

A drop that waits 2 s, for want of a key or because it ends a retention, counts as arriving after that wait. So only a replacement from over about 3 s later voids it.
A delete that the home had taken before the replacement is [LED6](led6-a-half-done-delete-outlived-a-replacement.md).
