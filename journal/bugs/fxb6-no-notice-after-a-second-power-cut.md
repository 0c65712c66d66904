# FXB6: No notice after a power cut soon after a start

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAPowerCutSoonAfterAStartLeavesWhatNoticesTake` in internal/alert
- Cost: a query node syncs one file after its start, and another at most every 5 s while rules change

## How it showed

Hosts lost power ten seconds after a restart, and only one came back. No target heard that its rule was unknown.

## Cause

`alerts-evaluated.json` was truncated after each start and never synced. Without its time the contacts are not trusted.

## Fix

Its first write, and each of `alert-contacts.json`, goes to a new file that is synced and renamed. Its later writes are still in place, so a cut in the middle of the flush of one can tear it.
