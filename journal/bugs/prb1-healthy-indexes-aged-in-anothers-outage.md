# PRB1: A `_bulk`'s healthy indexes count twice after another's long outage

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): an event without a time counts again after the key window
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAHealthyIndexCountsOnceAfterAnothersOutageOfOverADay`, `TestAHealthyIndexCountsOnceWhileKeysAreShortOfRoom`, `TestSlicesCountOnceAfterTheKeyWindow` in internal/gateway/elastic
- Cost: a 503 for several indexes comes up to 2 s later. While it is retried, all keys of its healthy indexes pile up
- Upgrade: the fix takes effect with `upgrade finalize`.

**The fix** is [marks in the blocks](../marks.md), for events that were saved at cluster version 4. Keys no longer need to be kept alive for timed events: a retry whose receipt has gone finds its mark. Nodes of different sizes are [MRK1](mrk1-slices-and-the-whole-have-other-marks.md).

An event without a time of its own is a limit. In one history a request is saved, its reply is lost, and the same bytes come again after the key window. In the other the reply arrives, and an hour later the sender says the same thing anew, as a heartbeat does, which the manual allows. The requests, their arrivals and the cluster's state are the same in both. The first wants one copy and the second two.

## Before marks

## How it showed

A `_bulk` for 10 indexes was saved, and its reply was lost. Some of the indexes' shards were then down for longer than the key window, and every retry failed. The first to succeed saved the healthy indexes' documents again, though they had ids.

## Cause

A `Stall` (LED1) keeps only the silent shard's own datasets' keys from ageing. A request for several indexes fails whole while any is down, so the others' keys and claims age with no retry able to succeed. By reading, any lasting 503 for one index does the same, such as a syslog daemon's at a quota.

## Fix

A node that fails such a request looks its key up in each index. Where the receipt is a quarter of a window old, it sends that dataset's shards a `Stall` of up to half a window (`internal/writer/prolong.go`). That keeps the claims of ids too. Renewing the one receipt would have taken a new record, and receipts are forgotten in order.

With a window of 20 s and two of five log nodes down for 70 s, 5 of 12 indexes counted twice before, and none after.

## What remains

One sender that fails for good must not get the others refused. So the keys age again after 24 windows, or once half of their log node's room for keys is used. They also age while no retry reaches a node.
