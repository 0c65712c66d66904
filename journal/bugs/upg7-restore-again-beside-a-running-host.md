# UPG7: A cut-off restore could not be made again once another host ran

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAHostCanBeRestoredUntilALogHasBegun` in internal/launch
- Cost: none

## How it showed

`host` said to empty the folders and restore again, and `restore` refused, since the cluster was not new.

## Cause

`checkNotFounded` took any position above zero for a log that had served. A restored log has the backup's from the start.

## Fix

It goes by the epoch of a log's last entry, which is zero until the log has had a sequencer.
