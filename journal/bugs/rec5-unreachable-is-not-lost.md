# REC5: A partition raised `missing_blocks`

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestSurveyTellsLostFromUnreachable` in internal/blob/blobserver, and `TestTheAuditCountsLostAndUnreachableBlocksApart` in internal/retention
- Cost: a block counts as missing only once dead blob nodes are replaced or removed
- Upgrade: also alert on `shardlog_unreachable_blocks`, as deploy/prometheus/rules.yml does.

## How it showed

A worker that was cut off from three hosts reported lost blocks, which others could read.

## Cause

Any failed read counted.

## Fix

A block is lost only if every node answers. Others count as `unreachable_blocks`. Asking that all be in sync too caused [COR1](cor1-every-disk-emptied.md).
