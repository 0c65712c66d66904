# NK2: A recovery or a removal could succeed although shards still took blobs by an old list

- Status: fixed
- Kind: false comfort
- Test: `TestANodeThatHasJustStartedRestoresALostRequireList` and `TestAPlainRemovalFinishesAForcedOneThatFailedHalfway` in internal/api
- Cost: reconciling waits until its ingest node has read the control log, and appends a record to every shard if a blob node was ever removed; repeating the removal of a blob node does the latter too, and so needs every shard

## How it showed

In a model's review of the fix of [NY3](ny3-three-silent-nodes-forced-out.md), and then in the two tests. Both leave NY3 possible again, which takes a writer and all of its blob nodes waking with one old list.

1. After a power cut and an accepted loss, a shard that had lost its `RequireList` was not given it again.
2. `node remove --force` failed after the node was removed and before every shard was told. `node remove` then succeeded, and marked the node as retired.

## Cause

1. The reconciler required the version that its own blob client had. An ingest node that starts while the control log is down has none, and may reconcile before it has read any.
2. A plain removal of a removed node did nothing.

## Fix

1. The ingest node reads the control log before it reconciles, and requires that version of every shard.
2. The control log does not say whether a removal was forced, so any removal of a blob node that is already removed tells the shards.
