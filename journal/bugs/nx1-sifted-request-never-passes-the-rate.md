# NX1: An OTLP or Loki request with one long value was 429 for ever

- Status: fixed
- Kind: hang
- Test: `TestASiftedRequestPassesTheRatesAndIsSiftedAlikeWhenItComesAgain` in internal/api/elastic
- Cost: none

## How it showed

301 records at `events_per_second` 100, one of them past `value_bytes`. Every try was refused, however long the sender waited, so it would in the end drop them all.

## Cause

The batch was charged to the rates and then refused for that value. The batch without it, which [E4](e4-one-odd-record.md)'s fix sends next, was refused by the rate that the first had used up.

## Fix

The second batch is not charged again.
