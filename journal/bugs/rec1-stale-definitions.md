# REC1: A repeating query went by replaced definitions

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestHomeIsOfTheSnapshotThatWasScanned` in internal/query/leaf
- Cost: A query that meets a change of definitions while it waits for its view runs again
- Upgrade: Just after a change of `derived` or `weight`, repeating queries and rules of d33a325 could answer by the old ones.

## How it showed

With three changes of the weight a second, one answer in five counted by a weight that its positions were past.

## Cause

A view may answer from later snapshots than it was given. The leaf took their positions, but kept the home shard's definitions, span and existence from the first.

## Fix

The leaf takes those from the snapshots that were scanned. The coordinator already plans again if they differ.
