# KN45: Expiry waited after retention was lengthened

- Status: fixed
- Kind: wrong answer
- Found by: the manual admitted it
- Test: `TestABackfillExpiresAfterRetentionIsLengthened` in test/scenario
- Cost: until the limit has caught up, such a shard may get a pending delete in each period of expiry, about 300 in all. After a later rollback, that counts as an erased condition
- Format: section 91 in Delete, from cluster version 3

## How it showed

Retention went from an hour to a day, and history was sent. Its events of over a day stayed in answers for up to 23 hours more.

## Cause

A shard has one limit of expiry, which may not fall. Applying it again would have taken the events that the new retention keeps, so nothing was written.

## Fix

Retention then appends a delete by time to that shard alone, which every reader already knows how to apply. The shard checks it against its own settings and the witnessed time, as it does an `Expire`. An ordinary delete would have raced a second lengthening.
