# K3: Seconds of a wrong time on most log nodes erased the events, for good

- Status: fixed
- Kind: lost data
- Test: `TestStampsDoNotFollowClocksThatLeapForMinutes` in internal/log/sim, `TestARewoundBackupIsTheWayBackFromTheFuture` in test/backup, `TestAKeyFromTheFutureHoldsUpNoOthers` in internal/shard, `TestNothingExpiresEarlyUnderAMajorityThatStaysWrong` in internal/retention, `TestStepsOfTheClockExpireNothingUntilTheyAreConfirmed` in test/contract
- Cost: After all log nodes' machines were off, expiry is late by that long until `recover --confirm-time`

## How it showed

Two of three log nodes ran a year ahead for 5 s. Every event of a dataset with 14 days of retention went, and UUIDv7 keys were refused from then on.

## Cause

A stamp followed the majority's clocks with no bound on the step, and can never fall.

## Fix

Stamps follow a leap of over 5 s only once it has stood for as long as it is large, or for 10 minutes. Meanwhile they run on by the steady clock, and `status` warns. Keys and calls that were dated in the future hold up no others.
A log node carries its time over a restart of its process by the machine's uptime, so that only a restart of the machines makes stamps trail. `shardlog backup --rewind` is the way back for a cluster whose stamps did run ahead.

That left clocks that stay wrong, and steps under 5 s, by which stamps gained two minutes in one. Now [events expire by witnessed time](../service-and-witnessed-time.md), which no wall clock moves.
Stamps still follow such clocks, [as they must](../../docs/time.md#what-no-node-can-tell).
