# B5: A copy whose file could not be opened was never noticed or repaired

- Status: fixed
- Kind: lost data
- Test: `TestCopiesThatCannotBeOpenedAreReplaced` in internal/blob/blobserver
- Cost: none

## How it showed

The three files of one block were made to fail on `open`, one node at a time. No metric moved, nothing was repaired, and after the third the dataset answered 503.

## Cause

Only "no such file" counted as damage. The scrub ignored every other error of `open`, and the copy stayed in the digests. At start, the same error kept the node from running.

## Fix

Any failure to open counts as a failed read, and as a disk error, unless the process is out of descriptors or memory. At start such a file is skipped and tried again (B13). On a file system that has turned read-only, files are opened for reading alone.
