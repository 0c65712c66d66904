# NK3: Every batch was refused for good once the control log had gone back behind a forced removal

- Status: fixed
- Kind: hang
- Test: `TestRepeatingAForcedRemovalEndsTheRefusalsAfterTheControlLogWentBack` in internal/api, `TestStoredRenumbering` in internal/control
- Cost: a new kind of control record, written only in this case; forcing a blob node out also asks every shard a question

## How it showed

On real processes, with `--replicas 1` and three log nodes. A blob node was forced out, the power was cut, and the node with the control log came back on an older copy of its folder.
Every batch then got 503, "see that it can reach the control log". Forcing the node out again, 41 times, changed nothing. With more replicas it takes old copies of all of the control log's.

## Cause

Since the fix of [NY3](ny3-three-silent-nodes-forced-out.md), shards require a version of the list of members, which is a position in the control log, and that requirement never falls. A control log that has gone back without an accepted loss hands out lower ones.

## Fix

The refusals are right at first: the list names a node that was forced out. So they last until the operator forces it out again, which the error now asks for.
That removal asks the shards what they require. If that is above the version in the control log, read afterwards, it has the control log renumber the members above it, and requires the new version of every shard.

Lowering the requirement would not do: a late record could then undo a later removal, and lists from the forgotten records would pass.

If the requirement came from a recovery, and no blob node was ever removed, see [CK3](ck3-no-removal-to-repeat.md).
