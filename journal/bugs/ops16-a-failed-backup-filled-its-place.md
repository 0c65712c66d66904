# OPS16: A failed backup filled its place for good

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestARunRemovesLeftoversFirstAndVerifiesEarlierBackups` in test/backup
- Cost: each run reads the finished backups' states once more

## How it showed

After a run had filled the place, later ones failed although the cluster had shrunk.

## Cause

Only a run that succeeded pruned.

## Fix

Before it copies, a run removes the blocks that neither it nor a finished backup needs. It removes none if some backup can't be read.
