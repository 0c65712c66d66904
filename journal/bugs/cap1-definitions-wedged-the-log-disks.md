# CAP1: Datasets with derived fields wedged the log disks

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestTheEstimateOfASnapshotCountsDatasetsAndTheirTrails` in internal/shard
- Cost: the estimate also goes through the audit trails, though not their entries, and the slices

**How it showed.** Tenants made some thousands of datasets with 8 KB of `derived` each, within their quotas, on log disks of 40 to 200 MiB. The nodes gave up a rewrite with no room left. Deletes and drops got no reply, or 503.

**Cause.** As in [DSK1](dsk1-long-field-names-wedged-the-log-disks.md), a shard's estimate of its snapshot left something out: a dataset's settings, and its audit trail, which has up to 100 more copies of them.

**Fix.** The estimate counts each dataset's name and settings, and each trail keeps the size of its entries in memory. It also counts slices and remembered calls, by typical sizes that no test compares. No format changes.

Vectors, garbage, pins and the first verdicts on uploads are still not counted. A log that an earlier build has filled needs more room from its operator.
