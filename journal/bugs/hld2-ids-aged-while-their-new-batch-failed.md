# HLD2: Ids aged while their new batch failed, so documents counted twice

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): an event without a time counts again after the key window
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestDocumentsCountOnceAfterARateHasRefusedTheirNewBatch`, `TestDocumentsCountOnceAfterALargerIndexHasFailedTheirNewRequest` in internal/gateway/elastic
- Cost: a batch with ids that the cluster fails asks the home who holds them, and is refused up to 2 s later while a shard is silent. If any are saved, the dataset's keys pile up while it is retried
- Upgrade: the fix takes effect with `upgrade finalize`, as ids do.

**The fix** is [marks in the blocks](../marks.md), for events that were saved at cluster version 4. A document whose claim has aged is found by its mark, whatever refused its new batch meanwhile.

An event without a time of its own is a limit. In one history a request is saved, its reply is lost, and the same bytes come again after the key window. In the other the reply arrives, and an hour later the sender says the same thing anew, as a heartbeat does, which the manual allows. The requests, their arrivals and the cluster's state are the same in both. The first wants one copy and the second two.

## Before marks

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
