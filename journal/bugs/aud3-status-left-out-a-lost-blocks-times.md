# AUD3: `status` did not name the times of a lost block

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestTheAuditCountsLostAndUnreachableBlocksApart` in internal/retention
- Cost: none

## How it showed

Every copy of a compacted block was lost. The runbook says to delete its times as `status` names them, but that named only the shard and the dataset.

## Cause

Only a compactor that met the block gave its times. The audit, which finds all the others, did not.

## Fix

The audit names the times of one lost block, in the compactor's words. Once that is given up, it names the next.
