# OPS17: `--verify` passed over older backups

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestARunRemovesLeftoversFirstAndVerifiesEarlierBackups` in test/backup
- Cost: `--verify` reads the blocks of every backup that is kept

## How it showed

It exited 0 with a damaged block that only an older backup needed.

## Cause

It went through this run's blocks alone.

## Fix

Once the new backup is finished, it reads the rest, and fails with the number of each backup that can't be restored.
