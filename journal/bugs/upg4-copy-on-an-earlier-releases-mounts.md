# UPG4: A copy of a folder that d33a325 last ran started on the original's disks

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestACopyOnMountsIsRefusedIfTheOriginalNotedNoStores` in internal/launch, which is skipped without the right to mount
- Cost: such a copy is refused even if the mounted disks are its own
- Upgrade: A copy of an `up` folder that an earlier release last ran refuses to start if a node's folder is a mount: start the original once with this release before you copy it, or copy the files into plain folders.

## How it showed

The original's blob disks were mounted in a copy too. A drop in the copy took the original's events.

## Cause

OPS14's check knew a shared mount only by `stores` in `folder.json`, which d33a325 does not write. No list passed for nothing shared.

## Fix

Without that list, a node's folder that is a mount point, or on another device, counts as shared. Before Linux 5.8, a bind mount within one file system is not seen.
