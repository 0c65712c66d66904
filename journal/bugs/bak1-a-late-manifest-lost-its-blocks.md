# BAK1: a manifest that arrived late named blocks that the next run had removed

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestARunSparesTheBlocksOfAManifestThatMayStillArrive` in internal/backup
- Cost: after a run that failed just at its manifest, leftovers stay until a run succeeds
- Format: `closing/RUN` in a backup's place, which earlier builds pass over

## How it showed

S3 carried out a manifest's `PUT` after its run had given up and the next had begun. `restore` then failed with `blob not found`. It came with the fix of OPS16, and was never released.

## Cause

The next run removed the failed run's blocks while that manifest's number was still free.

## Fix

A run leaves a mark while it puts its manifest. One that finds such a mark removes nothing early.
At first the control log's state was written last, to serve as that mark. That failed two tests which hold a run at its last snapshot, and was undone. A mark that uses the number up was rejected: d33a325 would ignore it, and its next backup would then be hidden.
