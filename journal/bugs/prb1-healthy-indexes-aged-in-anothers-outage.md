# PRB1: A `_bulk`'s healthy indexes count twice after another's long outage

- Status: open
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAHealthyIndexCountsOnceAfterAnothersLongOutage` in internal/api/elastic (expected to fail)
- Cost: none

## How it showed

A `_bulk` for 10 indexes was saved, and its reply was lost. Some of the indexes' shards were then down for longer than the key window, and every retry failed. The first to succeed saved the healthy indexes' documents again, though they had ids.

## Cause

A `Stall` (LED1) keeps only the silent shard's own datasets' keys from ageing. A request for several indexes fails whole while any is down, so the others' keys and claims age with no retry able to succeed. By reading, any lasting 503 for one index does the same, such as a syslog daemon's at a quota.

## Why it is open

No time, and no fix was tried. Both leads are more than a small change:

- A failing request renews the receipts and claims that it meets. That takes a new record, and receipts are forgotten in the order that they came.
- Its node sends a `Stall` for the request's healthy indexes. One sender that fails for good would then pile up their keys without bound, so it needs a limit.
