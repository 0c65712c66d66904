# KN36: Deletes were refused while a blob node was away

- Status: fixed for `pending_deletes`. The rest is a limit ([checked by a model](../runs/review-of-the-last-changes.md#limits)): the sender is told the truth. **Since then,** this counts as [an open bug](../open-bugs.md#limits-that-became-bugs-again)
- Kind: broken promise
- Found by: a model's reading of the code
- Test: `TestDeletesThatWaitOnlyForABlobNodeRefuseNoOthers` and `TestADeleteThatIsRefusedForAnAbsentBlobNodeIsToldSo` in internal/retention. Expected to fail: `TestTheTextOfDeletesThatWaitForABlobNodeRefusesNoOthers` in internal/retention
- Cost: a delete that meets `pending_deletes` asks the blob nodes whether one is away, and its shard again
- Format: from cluster version 3, the section `WithoutCollected` (tag 136) in `AskDeleteLoad`

## How it showed

[A delete stays listed](../proving-erasure.md) until every blob node has erased its events. So with one node away the list only grew, and from 8,192 on every delete got 429.

## Fix

While a blob node is away, the deletes whose blocks have been collected don't count towards `pending_deletes`. No query or compaction pays for those. They stay listed, since that node's disk still has the events.

## What stays

Their text is kept for the list, so it still counts towards `pending_delete_bytes`, which bounds the log nodes' memory. That is about 170,000 short conditions for a dataset in one shard, and 5,000 for one in 32 or more. Raise it, or remove the node. The 429 now says so, where it used to say that erasure had been brought forward.

Leaving those bytes out of the quota was considered. Every shard of the dataset writes the text with each checkpoint, so it would bring back [T7](t7-long-deletes-on-many-partitions.md) for as long as a node is away.
The fix would keep the text of a collected delete once, in the home shard or in a blob, and only its origin in the other shards. That needs a new record, and was not built.

**Why that is a limit.** The sender is told the truth. The 429 comes before the delete's first record, so nothing is deleted in part. It names the quota, says that no erasure can finish while a blob node is away, and gives the three ways out. Once one is taken, the same request succeeds. The list may not shrink meanwhile, since the absent node may be dead or only cut off, and in the second history its disk still has the events. So a list that stays true grows for as long as the node is away, and some store must refuse in the end. Keeping the text elsewhere would only move that bound.

A blob node that restarts meanwhile stays out of sync, which only keeps its lack of a blob from counting as evidence. That is no bug. In one history its disk is current. In the other it is a snapshot from before a put that only it and the absent node took. Its disk and its other peers are the same in both.
