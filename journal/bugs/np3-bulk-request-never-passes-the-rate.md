# NP3: A bulk request for several datasets was 503 for ever, though all of it was saved

- Status: fixed
- Kind: hang
- Test: `TestARequestForManyIndexesPassesTheRatesAsAWhole` in internal/api/elastic
- Cost: a flag in the message that passes a batch between ingest nodes

## How it showed

240 events for 8 datasets, at `events_per_second` 100 and with no other load. Everything was saved by the fourth try, yet every try was 503.

## Cause

Each index's batch went past the rate alone, and repeats are charged too. So on every try the first batches used up the bucket, and some other was refused.

## Fix

A request of several batches is charged once, before any is saved. It is either refused whole, with 429, or taken and repaid afterwards, as one large batch is.
