# NY3: Three blob nodes that were all forced out while silent can acknowledge a writer as old as they are

- Status: open
- Kind: lost data
- Test: `TestThreeRemovedNodesAcknowledgeNothingToAWriterAsOldAsThey` in internal/blob/blobserver is expected to fail
- Cost: none
- Known issue: If three silent blob nodes (or as many as `--replicas`, if fewer) are all removed with `--force` but were only paused or cut off, an ingest node or compactor that has not heard of it either can save new data on them alone, which is lost if they are switched off before they hear and hand it on; switch silent nodes off before you force them out.

## How it showed

The fix of B1 admitted it, and the test shows it: the put is acknowledged with no copy on a member. Such a removal also gives up, knowingly, every blob that those three alone held.

## Cause

A removed node refuses puts once it has heard of its removal, and its peers refuse a writer whose list is old. Here the writer and every node that it asks have the same old list. To them it looks exactly like a cluster whose control log is out.

## What was considered

No fix was built.

- **Refuse puts on a list that the control log has not confirmed within 10 s.** That closes it, and is one line in `blobclient/put.go`. But all ingest and compaction would then stop whenever the control log is out, against promise 136, to guard against an operator's mistake.
- **Ask more blob nodes.** The three may be all that the old list has.
- **Have the shard's log refuse the record.** The log nodes are the only others that a write must pass, so this is the fix that is left to try. An append would carry the version of the list that its blobs were put by, a sequencer would refuse one from before a forced removal, and that removal would wait until a majority of every log had heard of it. It changes the path of every append, and there was no time to test that.

What limits the harm today: a writer that can't read the control log borrows later lists from its peers within seconds, and a removed node hands on all that it holds as soon as it hears (`TestRemovedNodesHandOnWhatTheyTookBeforeTheyHeard`).
