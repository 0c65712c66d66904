# ADM3: `node remove` without `--force` took the only copies

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestWhenAStorageNodeMayBeRemoved` in internal/api, `TestASurveyCountsNothingOnADiscountedNode` in internal/blob/blobserver
- Cost: removing a silent blob node needs every shard, and surveys all live blocks. That was not timed on a large cluster

## How it showed

A blob node was off, and the only other holder of some blocks got a new disk. The first was removed without a word.

## Cause

That the others answer was taken to show that they have everything.

## Fix

No blob node knows what it has lost, so the removal asks the shards for their live blocks, and is refused if one can't be read.

At first a paused node that woke during that survey vouched for its own blocks, and was removed. Now nothing on the leaver counts, in the survey of blocks or in that of logs. Asking it again afterwards would miss one that is paused once more.
