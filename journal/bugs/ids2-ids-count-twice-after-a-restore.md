# IDS2: Documents with an `_id` counted twice after the restore of a backup that was taken under load

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAReceiptBringsItsClaim` in internal/backup
- Cost: a request that is all repeats takes one more append, and a backup's cut may take more rounds

## Cause

The cut could hold a block without its earlier claim in the home. The restored cluster then took its documents for new.

## Fix

A `Data` record in the cut brings the `Claim` that names its blob. A batch that is all repeats has no block, so it appends a claim of no events, which its `AbortKey` brings.
