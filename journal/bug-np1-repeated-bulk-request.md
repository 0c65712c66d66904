# NP1: A repeated bulk request reports items as saved that are not

- Status: open
- Kind: lost data
- Test: `TestARepeatedBulkRequestSaysWhichItemsAreSaved` in test/contract
- Cost: none
- Known issue: If an item of a `_bulk` request was refused for `value_bytes`, and the same bytes are sent again within the key window after that limit was raised, the item gets 201 but is not saved. After the limit was lowered, a saved item gets 422. Send refused items again in a request of their own.

## How it showed

With `value_bytes` at 100, a request with a long and a short document got 422 and 201. With the limit raised, the same request got 201 twice, and the dataset still had only the short one.

## The cause

Seen only from outside. The batch's key is the hash of the request, but which items are in the batch depends on the limit at the time of each try.
A repeat is taken for a duplicate, and its reply describes the batch that this try would have saved.

## What was tried

No fix yet. The shard could remember which items a batch left out, or the items that a limit refuses could each be a batch under a key of their own.
