# CAP1: Datasets with derived fields wedged the log disks

- Status: partly fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestTheEstimateOfASnapshotCountsDatasetsAndTheirTrails` in internal/shard. For what is left, `TestOpenBugs/CAP1` in test/known is expected to fail
- Cost: the estimate also goes through the audit trails, though not their entries, and the slices

**How it showed.** Tenants made some thousands of datasets with 8 KB of `derived` each, within their quotas, on log disks of 40 to 200 MiB. The nodes gave up a rewrite with no room left. Deletes and drops got no reply, or 503.

**Cause.** As in [DSK1](dsk1-long-field-names-wedged-the-log-disks.md), a shard's estimate of its snapshot left something out: a dataset's settings, and its audit trail, which has up to 100 more copies of them.

**Fix.** The estimate counts each dataset's name and settings, and each trail keeps the size of its entries in memory. It also counts slices and remembered calls, by typical sizes that no test compares. No format changes.

**What is left.** The script still fails, in three runs of three. No node gives up a rewrite now, and the reserve follows the state. But `Machine.Purpose` takes every `Configure` for a removal, since a change of retention is one. So definitions go on after records that add have stopped, until removals stop too. Deletes got no reply for as long as they were tried, and the tenants' drops got through in two runs, in one after a minute. In the third they still got 503 by then.

In a trial, a `Configure` that lengthens `derived` counted as a record that adds, and the script held in three runs of three. That has no Go test yet, and is not in the code.

Vectors, garbage, pins and the first verdicts on uploads are still not counted. A log that an earlier build has filled needs more room from its operator.
