# KN16: Log replicas that go back together, and cluster files that lack a log node

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): disks that go back together pass if no node that saw more answers
- Kind: lost data
- Found by: the manual's own list of limits
- Test: `TestLogsThatAreRolledBackTogetherWait` in test/scenario, `TestALogNodeIsNotAddedUntilEveryHostsFileListsIt` in test/contract. `TestDisksThatAreAllRolledBackServeNothingThoughNoClientTellsThem` in internal/log/sim is expected to fail
- Cost: while a node that stores nothing is silent, logs whose voters all restart resume 3 s later. Each such node syncs a small file every 2 s
- Upgrade: after most of a log's disks are put back from snapshots, and the folder of an ingest, query, compactor or retention node is not, the log waits for `shardlog recover --accept-loss`. `node add` refuses a log node that the cluster file of a running log node lacks
- Format: a log node's survey has `seen`, which d33a325 ignores

The blobs' part has [its own page](kn16-most-of-a-blobs-copies.md).

## How it showed

Every log disk was put back from an earlier copy, with three replicas or with one. The logs resumed, and queries counted only the earlier events.

## Cause

Replicas recover from each other, so they can't see what all of them lack. The same goes for former voters on old disks whose files don't name the nodes that the log has moved to.
Ingest nodes did remember how far each log had gone, but only `recover` asked them, and only about logs that waited anyway.

## Fix

One rule, in `core/seen.go`: a log that would resume without a quorum that has kept running must reach what the nodes that store nothing have seen, and [so must every other log](rev2-an-idle-log-resumes-on-old-disks.md). That covers old disks, stale files, [disks that were formatted again](nr7-init-on-a-replaced-disk.md) and [a false vouch](w6-true-vouch-lost-data.md).
The node passes what it was told on to the planner, so `--accept-loss` is a way out even if that ingest node has gone since.

`host --join` already listed a log node in every file first. `node add` now checks the files of the log nodes that answer. It can't wait for silent ones, or a dead node could not be replaced.

## Why the rest can't be fixed

1. The cluster loses power at some moment. Some nodes come back, among them all voters of a log, and the others stay silent.
2. The disks and files of those same nodes are copied at that moment. The cluster goes on, perhaps moves the log to new nodes, and loses power. Those nodes come back on the copies, and the others stay silent.

Every byte that a running node can read is the same in both, and in the first the log must resume by itself. Waiting for every node would not settle it, since they may be rolled back too, and would let one dead node stop every log. Blob nodes tell their part through [the store's fence](a7-clone-of-a-whole-disk.md), which stops writes but not queries.
A node that lost power as well has forgotten up to its last 2 s. To sync its note before each receipt would make it one more replica, which moves the bound and does not remove it.
