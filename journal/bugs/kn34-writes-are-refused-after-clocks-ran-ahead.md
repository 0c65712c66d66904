# KN34: Writes are refused after clocks ran ahead and were set right

- Status: partly fixed
- Kind: hang
- Found by: the manual's own list of limits
- Test: `TestALeapThatAnyNodeRanThroughIsNotFollowed` in internal/log/sim, `TestALeapOfEveryHostsClockIsFollowedOnlyOnceConfirmed` in test/contract. `TestTheTimeIsKnownOnceClocksThatTheStampsFollowedAreSetRight` in internal/log/sim is expected to fail
- Cost: as for K3

**Cause.** Stamps followed any leap after ten minutes, and never fall. A request that is dated before the stamps is void.

**Fix.** Stamps [no longer follow a leap that any log node's machine ran through](k3-clocks-that-leap.md), so setting the clocks is all that it then takes.

**What is left.** They still follow if all machines boot with the wrong time, or the log nodes share one machine. The way back is then still a rewound backup and a new cluster.
A rewind in place is possible, and was not tried. It needs an entry at which stamps may fall, a record that does in each shard and in the control log what `backup --rewind` does, and every node's caches and witnessed time dropped at that point.
