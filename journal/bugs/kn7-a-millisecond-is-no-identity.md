# KN7: A second request with the same bytes was acknowledged and not saved, for a time in milliseconds

- Status: fixed
- Kind: lost data
- Found by: a model's reading of the manual
- Test: `TestEqualRequestsAreNeverDroppedInSilence` in test/contract
- Cost: a true retry with such times is told that it was not saved again
- Upgrade: A shipper's repeated request whose times are whole milliseconds is now told that it was not saved again, or with `equal_requests` set to `keep` is saved again. Give it a key or ids.

## How it showed

The manual admitted it. Two replicas can log one line in the same millisecond.

## Cause

Any time finer than a second was taken to prove a retry.

## Fix

Only a time finer than a millisecond is. Other repeats are told, or saved with `equal_requests`. No node can tell them from retries: see [equal requests](../equal-requests.md).
