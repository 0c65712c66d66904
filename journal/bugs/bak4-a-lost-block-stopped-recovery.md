# BAK4: A lost replacement's block on emptied disks stopped a recovery for good

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestARecoveryEndsThoughALostReplacementsBlockWasOnEmptiedDisks` in internal/writer
- Cost: none

## How it showed

Every blob node had started empty. `recover --accept-loss` kept asking for silent ones, and the shards stayed suspended. ADM4's fix brought this, so no release has it.

## Cause

As in COR1. Such nodes are never in sync, so a read says "unavailable" and never "not found".

## Fix

Every read of a round, of a checkpoint too, asks a survey before it believes that.
