# TMB1: Every merge that dropped a deleted row kept a blob for an hour

- Status: fixed, and in no release
- Kind: growth without need, which stalled repairs
- Found by: CI's lane `faults`, run by a model while it traced another failure
- Test: `TestSmallTombstonesAreJoinedAndKeepEveryMark` in internal/retention, and `TestStoredHistoryOfJoinedTombstones` in internal/shard
- Cost: section 56, from cluster version 5. Joined tombstones end together, so a delete protects for up to a 60th of a key window longer. Each join reads six or more tiny blobs, and writes one

**How it showed.** After 11 minutes of the lane, each blob node had 37,000 objects of 70 MB in all. A pass of its scrub took over 40 s, so the wait for two passes after `lose-host` ran out, and the run failed `recovers`. Its answers were exact. Without faults, a node had 2,919, 4,246 and 5,334 objects after 40, 80 and 120 s. Beside it, fe104f07 had 2,284, 3,106 and 3,168.

**Cause.** WRI2's fix gave keyed batches the tombstones that only documents with ids had. A tombstone was one blob for each merge or strip, however few marks it had, and it lasts for a key window.

**Fix.** A retention worker joins a dataset's small tombstones, once six are of the same 60th of the key window. It uses the record that strips whole ones. So a dataset keeps at most about 300 small ones in a shard.

| Option | Why not |
| --- | --- |
| Keep a few marks in the record itself | No blobs, but the catalog would still have an entry for each merge, and every lookup would walk them |
| Have each merge rewrite the last tombstone | Merges of one dataset run side by side, and would void each other |

Until `finalize` nothing is joined, since fe104f07 would void the record.
