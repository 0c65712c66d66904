# NB2: `node remove` could take away the last copies, or a node whose drain had been cancelled

- Status: fixed
- Kind: lost data
- Test: `TestWhenAStorageNodeMayBeRemoved` in internal/api, and `TestARemovalIsVoidIfTheDrainWasCancelled` in internal/control
- Cost: removing a silent node takes three missed probes, and needs `--force` while another host is silent
- Upgrade: `node remove` of a silent storage node needs `--force` while another host's node of that role is silent too, and always with `--replicas 1`.

## How it showed

By reading. The documents admitted that `remove` "can't tell a dead node from one that is cut off or paused".

## Cause

One missed probe counted as death, however many other nodes were silent. "Drained" was taken from a node that might not have read the list, and the removal was a second step that a cancelled drain did not stop.

## Fix

Nothing can tell dead from paused, so the removal is allowed only when it is safe either way: the nodes of the role on all other hosts answer, and there is more than one replica. It returns once they have heard of it, or after 5 s. "Drained" counts only under the current version of the list, and the record is void under any other.
