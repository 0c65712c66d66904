# OPR4: A restore into S3 gave up on SlowDown

- Status: fixed
- Kind: needless refusal
- Found by: a model's outside test
- Test: `TestARestoreOutlastsABucketsSlowDown` in test/backup
- Cost: a restore into a bucket that is down takes a minute to fail

## How it showed

A bucket answered with SlowDown for 3 s. `restore --blob-store` failed after 1 s, and the next run started over.

## Cause

The S3 client tries three times, and leaves the rest to its callers. The restore repeated its reads, but not its writes.

## Fix

It repeats them as a backup does, for up to a minute for each block.
