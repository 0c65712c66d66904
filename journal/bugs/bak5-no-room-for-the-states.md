# BAK5: a failed backup still filled its place, if the states had grown

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestARunThatFindsItsDiskFullFreesIt` in internal/backup
- Cost: after a full disk, the next run copies the new blocks again

## How it showed

A run filled 4 MiB. Later ones needed 696 KiB, and all failed.

## Cause

A run writes its states before it knows which leftovers it needs, so it never got as far as removing them.

## Fix

A run that meets a full disk removes every block that no finished backup needs. To hold all states in memory until then was rejected for their size. S3 is left out, since a late removal there could take a block that was put again.
