# K3: Seconds of a wrong time on most log nodes erased the events, for good

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): `now()` follows the wrong clocks that the table below lists
- Kind: lost data
- Test: `TestStampsDoNotFollowClocksThatLeapForMinutes` in internal/log/sim, `TestARewoundBackupIsTheWayBackFromTheFuture` in test/backup, `TestAKeyFromTheFutureHoldsUpNoOthers` in internal/shard, `TestNothingExpiresEarlyUnderAMajorityThatStaysWrong` in internal/retention, `TestStepsOfTheClockExpireNothingUntilTheyAreConfirmed` in test/contract. For leaps that a node ran through: `TestALeapThatAnyNodeRanThroughIsNotFollowed`, `TestClocksThatWerePutRightAreFollowedOnAnOperatorsWord` and `TestClocksThatAreSetSoonAfterABootNeedNoOperator` in internal/log/sim, `TestALeapOfEveryHostsClockIsFollowedOnlyOnceConfirmed` in test/contract. `TestNoWrongTimeIsAgreedAfterEveryMachineBootsWithIt` and `TestNoWrongTimeIsAgreedAfterAnEarlyOrASmallStep` in internal/log/sim are expected to fail, the latter also for a leap of the only machine
- Cost: After all log nodes' machines were off, expiry is late by that long until `recover --confirm-time`
- Upgrade: on several hosts, after most log nodes' clocks are stepped ahead by over a minute, or their machines are suspended together, requests get 503 until the clocks are set back or `shardlog recover --confirm-time` is run
- Format: in V3 the top bit of a frame's health says that its sender has kept the time. Orders have `confirm_time`. A log node's folder has the attribute `user.shardlog.kept`

## How it showed

Two of three log nodes ran a year ahead for 5 s. Every event of a dataset with 14 days of retention went, and UUIDv7 keys were refused from then on.

## Cause

A stamp followed the majority's clocks with no bound on the step, and can never fall.

## Fix

Stamps follow a leap of over 5 s only once it has stood for as long as it is large, or for 10 minutes. Meanwhile they run on by the steady clock, and `status` warns. Keys and calls that were dated in the future hold up no others.
A log node carries its time over a restart of its process by the machine's uptime, so that only a restart of the machines makes stamps trail. `shardlog backup --rewind` is the way back for a cluster whose stamps did run ahead.

That left clocks that stay wrong, and steps under 5 s, by which stamps gained two minutes in one. Now [events expire by witnessed time](../service-and-witnessed-time.md), which no wall clock moves.

## Leaps that a node ran through

`now()` and times of arrival still followed a leap at once, and stamps after ten minutes. But a node whose steady clock has run since the clocks last agreed with it knows that so much time has not passed. It tells its peers, and carries that over a restart of its process.
It can't know whether the clocks were right before or are right now, so it gives no agreed time, and names both ways out. Ingest and query nodes whose own clocks did not leap carry the old time on for an hour.

## What no node can tell

In each row, every disk, wall clock and monotonic clock shows the same in both histories. The first is ordinary use, in which the cluster must go on by itself, so `now()` follows the clocks in the second too.

| The clocks | Are right | Are wrong |
| --- | --- | --- |
| Show a day more at the boot | All machines were off for a day | They were off for a minute, and boot a day ahead |
| Step a day within two minutes of the boot | The machines were off for a day, have no batteries, and are then set | They were off for a moment, and a faulty time server sets them |
| Step on the one machine that all log nodes share | A virtual machine was suspended for that long, which stops its monotonic clocks | Its clock leapt |
| Step by under a minute | A time daemon corrects clocks that had fallen behind | It is given a wrong time |
| Run fast together | Real time passes at that rate | It does not |

A later or larger step on several machines has a harmless twin too, and is refused all the same, since that twin is rare. Where to draw that line is a choice. That some wrong time is followed, or some right one refused, is not.

Unless the monotonic clocks run fast too, no event expires and no key is forgotten by such a time, and no token outlasts its [running time](../running-time.md). Only `now()` and times of arrival follow it, and tokens may end early.
