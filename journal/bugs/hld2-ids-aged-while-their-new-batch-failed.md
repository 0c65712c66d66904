# HLD2: Ids aged while their new batch failed, so documents counted twice

- Status: partly fixed: where the documents' own batch fails, and within the bounds of [PRB1](prb1-healthy-indexes-aged-in-anothers-outage.md)
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestIDsDoNotAgeWhileTheirNewBatchFails`, `TestABatchThatFailsForGoodDoesNotKeepIDsForEver` and `TestABatchOfNewIDsThatFailsKeepsNoOthers` in internal/api/elastic, and for the rest `TestIDsDoNotAgeWhileARateRefusesTheirNewBatch` and `TestIDsDoNotAgeWhileALargerIndexFailsTheirNewRequest` (expected to fail)
- Cost: a batch with ids that the cluster fails asks the home who holds them, and is refused up to 2 s later while a shard is silent. If any are saved, the dataset's keys pile up while it is retried
- Upgrade: the fix takes effect with `upgrade finalize`, as ids do.

## How it showed

A `_bulk` of 5,000 documents with ids was saved, and its reply was lost. It came again with 1,000 more, and nearly full blob disks refused that for three key windows. Afterwards 6,000 documents were 11,000 events.

## Cause

The heartbeats' probe still fitted, so the claims aged. The fixes of [LED5](led5-a-retry-through-full-disks.md) and [AUD1](aud1-saved-slices-aged-on-full-disks.md) look only for the request's own key, which was new.

## Fix

A parsed batch that the cluster fails asks who has claimed its events. The oldest holder with a receipt then stands for its key in PRB1's rule (`ProlongClaims`). It looks past 16 holders at most, and a batch of new ids keeps nothing.

To leave the saved events out before the put would cost every batch a read, and the rest might still not fit.

## What remains

Ids are known only once a batch is parsed. So they still age if the new request fails before that: at a rate, on a node that sheds it, or in an earlier index or slice. By reading, so they do if their batch succeeds, another index fails, and each try is batched anew.

Neither of two ways out was built. To parse what a rate refuses would make a flood as dear as the work that it is denied. To stall a dataset at any refusal would let a sender that is always in debt keep its keys for good.

PRB1's 24 windows bound one receipt. By reading, a sender that keeps failing with ever newer saved ones is bounded only by half of the log node's room for keys.
