# GRP1: A frozen control state shared its groups with the live one

- Status: fixed
- Kind: crash
- Found by: a model's reading of the code
- Test: `TestAFrozenStateKeepsItsGroups` in internal/control
- Cost: none

## How it showed

Only in the test. A large state is encoded in the background, and a change of a group meanwhile got into the snapshot, or could end the log node by a concurrent use of the map.

## Cause

`Freeze` copied every map but `Groups`.

## Fix

It copies that too.
