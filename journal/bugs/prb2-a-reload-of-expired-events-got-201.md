# PRB2: A reload after retention was lengthened got 201, and the dataset stayed empty

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestARepeatIsToldWhatAShorterRetentionTook` in internal/api/elastic
- Cost: after a retention is lengthened, a repeat without a time may get 409 though it was still up to 6 minutes from expiring
- Upgrade: as for IDS5, such a repeat gets an error where it got a success. A new `Idempotency-Key` has it saved.
- Format: the retention in the questions 229 and 231, and the expired times in the reply to 229, all of cluster version 3

## How it showed

Documents with ids, ten days old, expired under a day's retention. With 100 days they were loaded again within the key window: 201 for each, and none saved.

## Cause

The fix of IDS5 left retention out, since that would take the events again. A longer one would not.

## Fix

The receipt's shard also gives the times that an expiry has taken since and that the present retention keeps. A repeat of such an event is told so, as after a delete. While the retention stays as it is there are no such times, so retries succeed as before.
