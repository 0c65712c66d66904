# SND1: A repeat that other senders starved at a rate counted twice

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): an event without a time counts again after the key window
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestARepeatThatAFloodStarvesForAKeyWindowCountsOnce` in internal/ingest
- Cost: a node makes about 500 lookups a second at most for a tenant in a short debt. Their 429s wait for the log, for up to 2 s. A saved key passes the rates uncharged once in 2 s on each node

**The fix** is [marks in the blocks](../marks.md), for events that were saved at cluster version 4. A repeat can still get 429 while a flood uses up the lookups of keys. That is true, and costs only time: when the rate lets it in, its mark is found.

An event without a time of its own is a limit. In one history a request is saved, its reply is lost, and the same bytes come again after the key window. In the other the reply arrives, and an hour later the sender says the same thing anew, as a heartbeat does, which the manual allows. The requests, their arrivals and the cluster's state are the same in both. The first wants one copy and the second two.

## Before marks

## How it showed

Under 100 events a second and a key window of 30 s, 300 senders kept the tenant at its limit. A saved batch's repeat got 429 some 65 times in 73 s, and was then saved again.

## Cause

The fix of [AUD2](aud2-a-repeat-held-off-by-its-own-debt.md) looked a key up only if the wait was over 2 s. Small batches keep the debt below that for ever, and the first comer takes each refill.

## Fix

In a short debt a key is looked up too: once in 2 s, until a node has made 1,024 lookups for the tenant in that time (`internal/ingest/lookups.go`). A request spends one for each of its indexes, and a syslog daemon's two. So a sender that ignores `Retry-After` costs no more than one that heeds it, and no tenant uses up another's lookups. A request that has found its key does not look again for its next batch. The repeat above now succeeds at its first try.

`TestARequestForManyIndexesPassesTheRatesAsAWhole` expected 429 for a repeat in a short debt, which is this bug. It now sends another request.

## What remains

If a tenant's refused requests use up a node's lookups in every 2 s, a repeat competes for one, and may lose each time. That takes 1,024 requests with one key each, but only 11 of a syslog daemon's for 50 indexes. A model's outside test reached it with 200 senders of 50 indexes each. Without the bound, a flood of new keys would cost the log two reads for each refusal. To keep the tenant's keys from ageing instead would let one sender fill the log nodes with them.

By reading, a syslog daemon's request for one index whose lines all prove bad on being parsed is not found either, since only its stand-ins have a key.
