# OPS12: `send --replace` did not name the epoch

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestTheClientNamesTheEpochOnlyUnderItsOwnKeys` in client
- Cost: none

## How it showed

After a restore, a lookup table's refresh failed with `epoch_required`.

## Cause

`Client.Replace` did not mark a call under a key of its own as one that no cluster has acknowledged.

## Fix

It does, as `Send` did.
