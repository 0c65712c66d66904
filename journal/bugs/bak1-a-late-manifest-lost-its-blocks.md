# BAK1: a manifest that arrived late named blocks that the next run had removed

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestARunSparesTheBlocksOfAManifestThatMayStillArrive` in internal/backup
- Cost: after a run that failed just at its manifest, leftovers stay until a run succeeds

## How it showed

S3 carried out a manifest's `PUT` after its run had given up and the next had begun. `restore` then failed with `blob not found`. It came with the fix of OPS16, and was never released.

## Cause

The next run removed the failed run's blocks while that manifest's number was still free.

## Fix

The control log's state is now written after the blocks, just before the manifest. A run that finds one which no finished backup names removes nothing early. A mark that uses the number up was rejected: d33a325 would ignore it, and its next backup would then be hidden.
