# RCV2: a place that filled at the manifest stayed full

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestARunThatFindsItsDiskFullFreesIt` in internal/backup
- Cost: none

## How it showed

A backup of 28 KiB kept failing in a place of 11 MiB. It came with the fix of BAK1, and was never released.

## Cause

The failed run passed for one whose manifest might still arrive, so nothing was removed.

## Fix

A folder takes no put late, so a run that meets a full disk removes its own mark before it frees the room.
