# NY3: Three blob nodes that were all forced out while silent could acknowledge a writer as old as they were

- Status: fixed
- Kind: lost data
- Test: `TestThreeRemovedNodesAcknowledgeNothingToAWriterAsOldAsThey` in internal/blob/blobserver, `TestABatchOutlivesTheForcedRemovalOfAllItsBlobNodes` in test/scenario, `TestACompactorWithAnOldListRetiresNoInput` in internal/compactor, `TestStoredHistoryOfLists` in internal/shard, and `TestABlockThatWasPutDuringAForcedRemovalIsPutAgain` and `TestAShardThatHasLostARequireListGetsItAgain` in internal/writer
- Cost: a new kind of shard record, and a few bytes in each batch's, compaction's and checkpoint's record once the members have changed; forcing a blob node out appends a record to every shard, fails until all of their logs serve, and has the writes that are under way put again
- Upgrade: `node remove --force` of a blob node fails, although the node is removed, while any shard's log does not serve: repeat it until it succeeds.

## How it showed

The fix of B1 admitted it, and the test showed it: a put was acknowledged with no copy on a member. A compactor in that state would also have had its inputs collected.

## Cause

A removed node refuses puts once it has heard of its removal, and its peers refuse a writer whose list is old. Here the writer and every node that it asks have the same old list. To them it looks exactly like a cluster whose control log is out.

## Fix

The shard's log is the only other party to such a write, so it does the refusing (`internal/shard/bloblist.go`).

1. A writer reads the version of its list before it puts, and its Data, Compaction or Checkpoint record carries that.
2. A forced removal of a blob node appends `RequireList` with the new version to every shard, and succeeds only once all have it.
3. After that a record with a lower version is void. An ingest node waits up to 1.5 s for the new list and puts again, and answers 503 if four tries are void. A compactor's job fails, which keeps its inputs and shows in `status`.

The log orders the two records, so it does not matter where a writer is paused, and no clock is involved. The control log is not asked, so ingest goes on while it is out.
A restore clears the requirement, since the new cluster numbers its lists afresh. After an accepted loss the control log's version rises, and a shard that went back is given the requirement again.

Deletion vectors and slices are exempt, since readers work them out again. A forced removal still gives up, knowingly, what the removed nodes alone held when it returned.

## What else was considered

- **Refuse puts on a list that the control log has not confirmed within 10 s.** All ingest would stop whenever the control log is out, against promise 136, and a writer that is paused after its put would still get through.
- **Have log nodes tell the version that they have heard of.** That is in memory, so it would have to be made to outlast restarts and moves of replicas. A record does both already.

## The test moved up a layer

The first test required that `Put` itself fail. No fix can do that and keep promise 136, since what the put sees is the same in both cases. It now saves a batch through `writer.Client`, on the same blob nodes and with the same unconfirmed list.
It requires that the batch is refused and is not in the shard, and that once the writer has heard, it is saved with two copies on members.
