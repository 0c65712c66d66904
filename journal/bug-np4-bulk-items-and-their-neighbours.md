# NP4: Plain bulk items are refused for good because of other items' fields

- Status: open
- Kind: lost data
- Test: `TestABulkItemIsNotRefusedForItsNeighboursFields` in test/contract
- Cost: none
- Known issue: If the documents for one index in a `_bulk` request have over 8,192 field names in all, or one of them would pass the quota `field_names`, all of that index's items get a final error, and a shipper drops them. Keep ids out of field names, and raise `field_names` before a dataset reaches it.

## How it showed

`{"n": 1}` got 400 beside nine documents with 1,000 names each. At the quota, it got 422 beside one document with a new name. Nothing was acknowledged, but a shipper does not retry such items.

## The cause

Seen only from outside. An index's items are one batch, and these two limits refuse a batch as a whole. It is [E4](bug-e4-one-odd-record.md)'s class, for limits that no single event breaks.

## What was tried

No fix yet. Leaving out only the items with new names would make a batch's content depend on the dataset's state, which is the cause of [NP1](bug-np1-repeated-bulk-request.md). So mend that first.
