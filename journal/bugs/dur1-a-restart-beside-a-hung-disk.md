# DUR1: A restart beside a hung disk stopped the logs until the hang ended

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestANodeRestartsWhileAnothersDiskHangs`, `TestANodeWhoseDiskHangsIsReplaced`, `TestARecoveryPlanDoesNotCountOnADiskThatHangs` and `TestSeedsWithAHungDisk` in internal/log/sim
- Cost: while a disk hangs, the other two voters are bound by pledges, as beside a dead node. If one of them is then lost before the hang ends, the log waits for it ([KN32](kn32-sequences-of-lost-log-nodes.md), the second case). No message or format changed

## How it showed

One host's disk hung, and 14 s later another host's log node restarted. Most logs then had no sequencer until the disk came back. `recover` said that they should elect one by themselves, and a spare node did not take the hung one's replicas.

## Cause

A node whose disk hangs still echoes heartbeats, so it counted as alive. Nobody gave a pledge, and nobody replaced it. But the restarted replica needed its report, which waits for the disk.

## Fix

A voter is absent if it is silent, or if it says that it is stalled and that its write has been out for 8 s (`core/pace.go`). Every frame already carried both facts, so a node that has just started knows at once. Pledges, replacement, the status and followers' trust in their sequencer all go by that. Whether a node is absent only decides when a pledge is asked for, so the argument for pledges stands as it was.

A hung node's survey says that it is silent, and that it runs. So `recover` plans without it, and takes no word of the operator's until it has been stopped.

The first version left followers with a hung sequencer. The simulator found a log in which one follower had pledged to ignore it while the other went on following it, so that neither side had a majority.

A restart in the first 10 s of a hang still waits, as it does beside a node that has just gone silent (KN32, the first case).
