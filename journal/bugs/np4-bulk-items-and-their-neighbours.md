# NP4: Plain bulk items are refused for good because of other items' fields

- Status: fixed
- Kind: lost data
- Test: `TestABulkItemIsNotRefusedForItsNeighboursFields` in test/contract; `TestEveryTryOfARequestTellsWhichItemsAreSaved` in internal/api/elastic
- Cost: such an index's items are saved as several batches, with a key for each 32 items, so a query may see some before the others. They were all refused before.

## How it showed

`{"n": 1}` got 400 beside nine documents with 1,000 names each. At the quota, it got 422 beside one document with a new name. Nothing was acknowledged, but a shipper does not retry such items.

## The cause

An index's items are one batch, and these two limits refuse a batch as a whole. It is [E4](e4-one-odd-record.md)'s class, for limits that no single event breaks.

## The fix

The items are cut into parts that depend on the request alone, and that can't have too many names. Each part leaves out the items whose new names don't fit, and its receipt has a bit for each item, as in
[NP1](np1-repeated-bulk-request.md). One part goes first, under the request's own key, so that no other try can also save the request whole. See internal/api/elastic/sift.go.

An OTLP or Loki request stays one batch. The record that would bring it past 8,192 names is now left out and counted, or for Loki kept with its fields in `shardlog.rest`.
Past the quota `field_names` such a request is still refused whole, with 422, as the contract has it for quotas.
