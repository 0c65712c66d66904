# K3: Seconds of a wrong time on most log nodes erased the events, for good

- Status: partly fixed
- Kind: lost data
- Test: `TestStampsDoNotFollowClocksThatLeapForMinutes` in internal/log/sim, `TestARewoundBackupIsTheWayBackFromTheFuture` in test/backup, `TestAKeyFromTheFutureHoldsUpNoOthers` in internal/shard; expected to fail: `TestStampsNeverFollowAMajorityThatStaysWrong` in internal/log/sim
- Cost: After all log nodes' machines were restarted together, expiry can be late for as long as they were off or idle, and for 10 minutes at most
- Known issue: If most log nodes' clocks are wrong, `now()` and the times of events that have none are wrong meanwhile; if they are ahead for over 10 minutes, events expire early and writes are refused once the clocks are set right. Give log nodes independent time sources, act on the warning in `shardlog status`, and see docs/time.md for the way back.
- Upgrade: After all log nodes' machines were off, and at the first start of this build, expiry can be late for up to 10 minutes, and `status` warns meanwhile.

## How it showed

Two of three log nodes ran a year ahead for 5 s. Every event of a dataset with 14 days of retention went, and UUIDv7 keys were refused from then on.

## Cause

A stamp followed the majority's clocks with no bound on the step, and can never fall.

## Fix

Stamps follow a leap of over 5 s only once it has stood for as long as it is large, or for 10 minutes. Meanwhile they run on by the steady clock, and `status` warns. Keys and calls that were dated in the future hold up no others.
A log node carries its time over a restart of its process by the machine's uptime, so that only a restart of the machines makes stamps trail. `shardlog backup --rewind` is the way back for a cluster whose stamps did run ahead.

**What is left can't be closed by the nodes alone.** In one history all machines are switched off for an hour, and start with true clocks. In the other they restart at once, with clocks an hour ahead. Every disk, frame and clock reading is the same in both.
The first must expire an hour's events in the end, and the second must not. Asking an operator each time would stop retention, and so fill the disks, after every power cut. For the same reason `now()` follows such a majority at once.
