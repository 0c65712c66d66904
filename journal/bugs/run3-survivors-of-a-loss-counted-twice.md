# RUN3: After an accepted loss, surviving documents with an `_id` counted twice when they were sent again

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestDocumentsThatOutliveTheirClaimsCountOnce`, `TestEqualSurvivorsCountOnce` in internal/gateway/elastic
- Cost: none

**The fix** is [marks in the blocks](../marks.md), for events that were saved at cluster version 4. After a rollback, the first writer tells the shard the times of all surviving blocks, and a batch that meets them is looked for.

## Before marks

## How it showed

12 datasets got 120 documents each. After `recover --accept-loss` they were sent again, batched anew or in their first, overlapping requests. Datasets whose home had gone back counted up to 240.

## Cause

Claims are in the home alone. It lost them, while other shards kept the blocks, or a salvage brought them back. An event that nobody claimed was taken for new.

## An attempt that failed

With d3c0d912, an event that nobody held was first looked for, during the replay period, in the blocks from before it. Each equal row stood for one event of the request, which got 409. That missed events after the period, among over 131,072 rows of their times, or with common values and no time.

Blocks have no ids, so it also refused new documents that equalled a survivor, in every request ([END1](end1-survivors-had-new-documents-refused.md)). Shippers drop those. Lost data is worse than a double count, so it was undone.

## What is left

Claims can't be rebuilt from blocks, and a checkpoint that carried them would mend only the salvage. Only ids that are stored with their blocks would settle it. That was not tried.
