# TRM1: A shard at rest kept the records that a failed trim had left

- Status: fixed
- Kind: leak
- Found by: `TestRolesUnderFaults`, while [CHK9](chk9-the-burst-broke-freshness.md) was being fixed
- Test: `TestATrimThatFailedIsMadeUpForInAShardAtRest` in internal/retention
- Cost: a retention worker that starts makes one more call to each of its logs, which appends nothing if the log is trimmed

**How it showed.** "shard 2 keeps 45 records", in one of about 420 simulations with CHK9's changes, and in none of about 440 without. Otherwise both left 34 at most. The run could not be repeated, so that this was its cause is inferred.

**Cause.** A round raises the floor and then trims. If the trim failed, only a collection or the next round made up for it. A shard at rest with no garbage has neither for an hour, or ever.

**Fix.** The worker remembers how far it has trimmed, and trims a log whose floor is beyond that.
