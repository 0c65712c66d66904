# NP1: A repeated bulk request reports items as saved that are not

- Status: fixed
- Kind: lost data
- Test: `TestARepeatedBulkRequestSaysWhichItemsAreSaved` in test/contract; `TestEveryTryOfARequestTellsWhichItemsAreSaved` and `TestASiftedRequestPassesTheRatesAndIsSiftedAlikeWhenItComesAgain` in internal/api/elastic
- Cost: a request that leaves events out reads each alone, and may look its key up. Its receipt holds a selection in place of a hash, and so does the message that passes a batch between ingest nodes.

## How it showed

With `value_bytes` at 100, a request with a long and a short document got 422 and 201. With the limit raised, the same request got 201 twice, and the dataset still had only the short one.

## The cause

The batch's key is the hash of the request, but which items are in the batch depends on the limit at the time of each try.
A repeat is taken for a duplicate, and its reply describes the batch that this try would have saved.

## The fix

The key is a hash of the request, so its receipt needs no second hash. A batch that leaves events out puts there the limit that it was sifted by (`intake.Selection`), and a resend is answered by that limit.
OTLP had the same fault in its count of rejected records, and has the same fix. A request that was first saved before this change is still answered by the present limit.
