# FXB4: With five replicas, two moves in one zone weakened a log

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestFiveReplicasOutliveAZoneInWhichTwoAreReplaced` in internal/log/sim
- Cost: if the members change during a move, a replica that has just been copied may be dropped and copied again

## How it showed

Two log nodes of one zone were drained, and the zone lost power while the logs moved. Some logs had six voters, three of them in that zone, and stopped. Two dead voters in one zone did the same.

## Cause

The joint configuration names the voter that is to leave, and `removeVoter` made a choice of its own. If that was another, it first went on with all six by plain majority. So did the replacement of a third voter that was dead.

## Fix

One rule, `mayFinishJoint`: while the pair crowd each other, the next change is that one of them leaves. The only exception is that too few of the other voters work to witness it. Then the zone's loss would stop the log in any configuration.
