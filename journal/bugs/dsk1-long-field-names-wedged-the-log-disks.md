# DSK1: Batches with long field names wedged the log disks

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestTheEstimateOfASnapshotCountsFieldsNames` in internal/shard
- Cost: none

**How it showed.** Three tenants sent batches of 500 new names of 250 bytes to log disks of 96 MiB. In about half of the runs every node gave up a rewrite with no room left, and drops and deletes got 503.

**Cause.** A log node keeps room by each state's estimate of its snapshot. A shard counted 16 bytes for a field, whose name may have 256, and nothing for a name in doubt. So [FUL1](ful1-a-delete-on-full-log-disks.md)'s count went by a sixteenth of the growth.

**Fix.** A dataset keeps the length of its names in memory, and the estimate adds it. No format changes.

The same mistake was left for [definitions](cap1-definitions-wedged-the-log-disks.md) and [tokens](cap2-tokens-filled-the-log-disks.md). A log that an earlier build has filled in this way needs more room from its operator.
