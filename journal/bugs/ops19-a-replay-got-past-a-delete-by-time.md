# OPS19: A replay got past a delete by time

- Status: fixed
- Kind: deleted data returns
- Found by: a model's outside test
- Test: `TestAReplayThatIsDatedOnArrivalMeetsDeletesByTime` in internal/writer
- Cost: in a replay period, events without a time need the epoch if a delete would match them at any time

## How it showed

Events without a time were deleted by a range of time. After a restore, their replay was saved.

## Cause

The replay got a new time of arrival, which the condition did not match.

## Fix

For a row whose time is its batch's arrival, each part of a condition that reads `time` counts as true. The other parts still decide, or one such delete would stop every shipper.
