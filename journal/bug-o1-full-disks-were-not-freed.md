# O1: Dropping data did not free full disks

- Status: fixed
- Kind: hang
- Test: `TestAStoreThatTakesNothingIsFreed` in internal/retention, `TestAFullDiskIsFreedWithNoOtherHelp` in test/scenario
- Cost: none beyond [the earlier work](full-disks.md)

## How it showed

With the blob disks full, a drop or a shorter retention freed nothing, and writes got 503 for good.

## Cause

Blobs are collected only below the floor, the floor follows checkpoints, and checkpoints were refused like any other put.

## Fix

[The earlier work](full-disks.md) records a checkpoint without its blob when the store is full. That had only a test on real processes, and now has one in virtual time too.
That test still failed now and then, for three other reasons: [ND1](bug-nd1-quiet-shard-freed-slowly.md), [ND2](bug-nd2-slow-merge-held-removed-blocks.md) and [ND3](bug-nd3-refused-puts-left-copies.md).
