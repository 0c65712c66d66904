# RUN3: After an accepted loss, surviving documents with an `_id` counted twice when they were sent again

- Status: partly fixed: a survivor counts twice if a lookup can't find it, or if it comes after the replay period
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestDocumentsThatOutliveTheirClaimsCountOnce`, `TestASurvivingRowStandsForOneDocumentOfARequest` and `TestCommonValuesWithoutATimeAreSavedAfterALoss` in internal/api/elastic
- Cost: during the replay period of an accepted loss, in a dataset whose home has ever gone back, a batch with ids is saved alone and after a lookup, if it lacks times or has one that is not later than all from before the loss

## How it showed

12 datasets got 120 documents each. After `recover --accept-loss` they were sent again, batched anew or in their first, overlapping requests. Datasets whose home had gone back counted up to 240.

## Cause

Claims are in the home alone. It lost them, while other shards kept the blocks, or a salvage brought them back. An event that nobody claimed was taken for new.

## Fix

During that replay period, an event that nobody holds is first looked for in the blocks from before the period. Each equal row stands for one event of the request, which is left out. Blocks have no ids, so the row may be another document's: as in [IDS3](ids3-a-receipt-lacks-its-left-out-documents.md), the item gets 409 and not 201. A lost document that equals a survivor in time and values is so refused too.

Claims can't be rebuilt from blocks, and a checkpoint that carried them would mend only the salvage.

## What is left

These are saved, and so a survivor among them counts twice. To refuse them would lose new events for the whole period, since shippers don't retry a 409.

- An event without a time, whose values several survivors have. `TestEqualSurvivorsWithoutATimeCountOnce` is expected to fail.
- One that the lookup gives up on: after 1,024 blocks, or 131,072 more rows of the request's times. Without a time, every row counts.
- One that comes after the period. That includes what shippers had to buffer until then, because the dataset has had a drop, a replacement or an erasure.

Only ids that are stored with their blocks would settle these. That was not tried.
