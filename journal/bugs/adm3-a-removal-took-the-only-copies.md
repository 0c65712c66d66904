# ADM3: `node remove` without `--force` took the only copies

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestWhenAStorageNodeMayBeRemoved` in internal/api
- Cost: removing a silent blob node needs every shard, and surveys all live blocks. That was not timed on a large cluster

## How it showed

A blob node was off, and the only other holder of some blocks got a new disk. The first was removed without a word.

## Cause

That the others answer was taken to show that they have everything.

## Fix

No blob node knows what it has lost, so the removal asks the shards for their live blocks, and is refused if one can't be read.
