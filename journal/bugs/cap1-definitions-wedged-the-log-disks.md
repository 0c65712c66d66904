# CAP1: Datasets with derived fields wedged the log disks

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestTheEstimateOfASnapshotCountsDatasetsAndTheirTrails` and `TestFullDisksTakeAChangeOfSettingsUnlessItLengthensDefinitions` in internal/shard
- Cost: the estimate also goes through the audit trails, though not their entries, and the slices

**How it showed.** Tenants made some thousands of datasets with 8 KB of `derived` each, within their quotas, on log disks of 40 to 200 MiB. The nodes gave up a rewrite with no room left. Deletes and drops got no reply, or 503.

**Cause.** As in [DSK1](dsk1-long-field-names-wedged-the-log-disks.md), a shard's estimate of its snapshot left something out: a dataset's settings, and its audit trail, which has up to 100 more copies of them.

**Fix.** The estimate counts each dataset's name and settings, and each trail keeps the size of its entries in memory. It also counts slices and remembered calls, by typical sizes that no test compares. No format changes.

**A second cause.** With that alone the script still failed, in three runs of three. `Machine.Purpose` took every `Configure` for a removal, since a change of retention is one. So definitions went on after records that add had stopped, until removals stopped too. Now one that lengthens `derived` adds, and the script held in three runs of three.

**Leads.** Copies of the settings by `Adopt`, and changes that fill a dataset's audit trail, still count as removals. Vectors, garbage, pins and the first verdicts on uploads are still not counted. A log that an earlier build has filled needs more room from its operator.
