# M1: While a host was down, logs put their majority on one other host

- Status: fixed
- Kind: lost data
- Test: `TestNoLogHasAMajorityOnOneHost` in internal/log/sim, `TestReplicasNeverShareAHost` in internal/log/placement, and a check at every step of the simulator
- Cost: with as many hosts as replicas, a dead host's replicas are not rebuilt until it is back or replaced, and a drain waits for that too
- Upgrade: A log never has two replicas on one host. With too few hosts it stays a replica short, and `status` says so.

## How it showed

With two log nodes on each of three hosts, one host was down for two minutes. The loss of a second host's disks then took acknowledged events.

## Cause

Placement went round the hosts again when it ran out, and the voter to remove was chosen without looking at hosts.

## Fix

Placement never chooses two nodes of a host. A second voter joins a host only to replace the first, only while all voters work (or the first is dead), and one of the two is the next to leave. If a third voter dies for good just then, the log takes a fifth voter, so that it is not stuck. Frames carry the sender's host, for voters that are on no list. Logs that an earlier build crowded are spread again by themselves.
