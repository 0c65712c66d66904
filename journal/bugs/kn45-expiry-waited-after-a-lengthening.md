# KN45: Expiry waits after retention is lengthened

- Status: open. One attempt failed
- Kind: late expiry
- Found by: the manual admitted it
- Test: `TestABackfillExpiresAfterRetentionIsLengthened` in internal/retention, which is expected to fail
- Cost: none

## How it shows

Retention goes from an hour to a day, and history is sent. Its events of over a day stay in answers until the new limit has caught up with the old, which is up to 23 hours.

## Cause

A shard has one limit of expiry, which may not fall. Applying it again would take the events that the new retention keeps, so nothing is written.

## The attempt

In e23a555a retention appended a delete by time to that shard alone, which the shard checked against its settings. Its test passed on real processes. But `test/check --seed 5618` then found 165 answers that were not what their positions say, and it was undone.

An answer reports one retention delete for each shard under `expired`, and that must tell which events it lacks. A fix needs a second limit there, in the catalog, in views and in tails.
