# OPS7: `node remove` as root locked a host out of its cluster file

- Status: fixed
- Kind: crash
- Found by: a model's outside test
- Test: `TestRootLeavesTheFileToItsOwner` in internal/cluster
- Cost: none

## How it showed

The command succeeded, and the host exited at its next start with "permission denied".

## Cause

The file is replaced by a new one, which was root's, as was its lock.

## Fix

Both get the old file's owner and mode, in the one function that writes it.
