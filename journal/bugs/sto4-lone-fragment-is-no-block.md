# STO4: Ruined coded blocks never counted as missing

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestSurveyTellsLostFromUnreachable` in internal/blob/blobserver, and `TestTheAuditCountsLostAndUnreachableBlocksApart` in internal/retention
- Cost: the audit sends the names of live blocks to every blob node
- Upgrade: `missing_blocks` may rise for coded blocks that were lost earlier.

## How it showed

63 of 80 datasets were lost, and `missing_blocks` stayed 0.

## Cause

The audit trusted the listing, which names an object of which one fragment is left.

## Fix

The audit uses `blob.Survey`, which judges the parts on all nodes by `stripe.Stock`.
