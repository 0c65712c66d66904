# W7: No test pinned a stored format

- Status: fixed
- Kind: test
- Test: `TestHashesThatPlaceThings` and `TestClusterStoredByBc6673b` in test/stored, and stored_test.go in each package that has a format
- Cost: none

## How it showed

Changing `shard.KeyOf`, the order of record kinds or the block's magic passed every test.

## Cause

Tests read only what the same build had written.

## Fix

Mended in version 0.1.0: fixtures from bc6673b and from that release are read, and their keys sent again. Each of the three changes was tried again, and fails a test.
