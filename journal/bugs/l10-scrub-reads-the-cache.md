# L10: The log's scrubber reread the page cache

- Status: fixed
- Kind: lost data
- Test: `TestScrubsAndStartsReadTheDeviceAndNotTheCache` in internal/log/wal
- Cost: a scrub and a start read from the device

## How it showed

Damage on the device lay unseen until a power cut, by when it had reached a majority.

## Cause

The scrubber read through the cache, and kept it warm.

## Fix

The scrubber drops each file from the cache before reading it. A start does the same after syncing it, since a failed fsync leaves pages in the cache that the disk lacks.
