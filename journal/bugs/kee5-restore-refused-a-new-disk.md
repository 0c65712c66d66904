# KEE5: `restore` refused a new ext4 disk

- Status: fixed
- Kind: needless refusal
- Found by: a model's outside test
- Test: `TestARestoreTakesANewFileSystem` in internal/launch
- Cost: none

## How it showed

A folder that was the root of a new volume was called not empty, though `init` took it.

## Cause

`lost+found` counted as contents.

## Fix

Both ways of restoring pass over it, and a failed restore leaves it.
