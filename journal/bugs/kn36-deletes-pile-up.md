# KN36: Deletes were refused while a blob node was away

- Status: partly fixed: the deletes still count towards `pending_delete_bytes`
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

A blob node that restarts meanwhile stays out of sync, which only keeps its lack of a blob from counting as evidence. That is no bug. In one history its disk is current. In the other it is a snapshot from before a put that only it and the absent node took. Its disk and its other peers are the same in both.
