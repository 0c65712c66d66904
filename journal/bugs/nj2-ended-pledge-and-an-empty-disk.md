# NJ2: A log node recovered by an ended pledge that a thawed process held

- Status: fixed
- Kind: lost data
- Test: `TestAPledgeThatAThawedProcessStillHoldsRecoversNoEmptyDisk`, `TestAPledgeThatAThawedProcessStillHoldsRecoversNoDiskFromBeforeIt`, `TestAPledgeThatAThawedProcessStillHoldsDoesNotOutliveTheGiversReport` and `TestSeedsWithAReplacedHolder` in internal/log/sim
- Cost: while one of three log nodes is dead, a second that starts on an empty or damaged disk, or on a copy from before the death, waits for `shardlog recover --vouch`, which loses nothing. It used to resume by itself. A restart on its own disk still does. Giving or ending a pledge takes one fsync, shared by all logs, and a vote record is 12 bytes longer meanwhile
- Upgrade: a log node that is upgraded while another is dead waits for `shardlog recover --vouch`, since the earlier build did not store its pledges

## How it showed

A was away, so B held C's pledge. B froze, and was replaced under its own name. A returned, and committed with the replacement. Then B's first process thawed, and C started, and reached only that. C recovered by the pledge, and the two went on without the committed records.

[NJ1](nj1-thawed-process-holds-an-ended-pledge.md)'s fix needed an entry on C's disk from after the replacement had started. An empty or old disk has none. Nor has C's own, if C went down just after it had answered the replacement. That last history loses no disk but B's, so it is inside the failure model.

## Cause

Only C can know that the holder of its pledge has been replaced, and it took the absence of that knowledge for proof.

## Fix

C now needs evidence. Its disk names the holder's process, from before it pledges. A replacement can't recover without C's report, and C syncs the removal of the name before it reports to any other process of B's. C relies on a pledge only if an undamaged disk names the very process that offers it (`mayRelyOn`).

Any other disk waits for the third node, or for `shardlog recover --vouch`. The operator's word now includes that no replaced process can run again. With it the pledge is used as before, so nothing is given up.

## Why an empty disk needs the command

1. A dies. C pledges to B. C's disk is lost, and C starts on an empty one.
2. A is cut off. C pledges to B. B freezes and is replaced, A returns, and records are committed. C's disk is lost, and C starts on an empty one. B's first process thaws, and the two reach nobody else.

B's memory and C's disk are the same in both, and a cut looks like a freeze from inside, so no clock helps. The first could resume, and the second must wait. Making the replacement wait until A is back does not help, since A is back in the second. The only other way out is never to replace a node that may hold a pledge without an operator, and since pledges are mutual, C's new disk in the first is such a replacement.

## What is left

1. A dies. C pledges to B. C restarts on its own disk.
2. A is cut off. C pledges to B, and C's disk is copied. B freezes and is replaced, A returns, and records are committed. C starts on the copy, B's first process thaws, and the two reach nobody else.

These are the same to B and C too, and the first must cost only time. In the second, two of the three replicas have gone back to a moment at which they were the log's working majority: B with its memory, and C by its disk. That is "a majority rolled back together", which the failure model says can't be detected. With either of them current, nothing is lost.

**The simulator's default seeds.** The fix reshuffled the runs with changing members, and the first 60 seeds no longer reached a full disk, which the test's check of its own coverage demands. The default became 240, which includes those 60. No promise had failed in any of them.
