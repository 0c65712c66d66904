# O1: Dropping data did not free full disks

- Status: fixed
- Kind: hang
- Test: `TestAStoreThatTakesNothingIsFreed` in internal/retention, `TestAFullDiskIsFreedWithNoOtherHelp` in test/scenario
- Cost: none beyond [the earlier work](../full-disks.md)

## How it showed

With the blob disks full, a drop or a shorter retention freed nothing, and writes got 503 for good.

## Cause

Blobs are collected only below the floor, the floor follows checkpoints, and checkpoints were refused like any other put.

## Fix

[The earlier work](../full-disks.md) records a checkpoint without its blob when the store is full. That had only a test on real processes, and now has one in virtual time too.
That test still failed now and then, for three other reasons: [ND1](nd1-quiet-shard-freed-slowly.md), [ND2](nd2-slow-merge-held-removed-blocks.md) and [ND3](nd3-refused-puts-left-copies.md).

In a one-off run, a cluster also came back within 4 s under `--hurry`, with its other dataset intact, in each of eight runs: on tmpfs and on ext4, with one disk for all and one for each node, after a drop and after a shorter retention.
In half of them another program had taken the last byte of every disk first. Where the logs had disks of their own, its file had to be removed from those before writes were taken, though not before the blob disks were freed.
