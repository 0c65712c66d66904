# IDS1: the ids of many datasets took log nodes past their budgets

- Status: fixed
- Kind: crash
- Found by: a model's outside test
- Test: `TestTheClaimsOfManyDatasetsStayWithinTheirShare` in internal/shard
- Cost: while idle datasets' ids fill the room, another dataset remembers none until their window ends

## How it showed

One `_bulk` of 32,000 ids to each of 180 datasets took a log node of 256 MiB to 384. It came with the fix of KN8, and was never released.

## Cause

The room bounded only a dataset's earlier claims, and each dataset had some room however many there were.

## Fix

Once the others are half over the bound, a dataset has no room, and its record is checked but not kept.
