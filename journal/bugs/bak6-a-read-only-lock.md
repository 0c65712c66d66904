# BAK6: Root gave the cluster file's lock the mode 0400

- Status: fixed
- Kind: crash
- Found by: a model's outside test
- Test: `TestRootLeavesTheFileToItsOwner` in internal/cluster
- Cost: none

## How it showed

After `node remove` as root, a host whose cluster file was read-only exited at its next start.

## Cause

OPS7's fix gave the lock the file's mode, but the lock is opened for writing.

## Fix

Its owner may always read and write it.
