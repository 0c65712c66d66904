# THR1: Stand-ins aged while another index failed their request, and counted twice

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): a line without a time counts again after the key window
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestASlicesStandInCountsOnceAfterAnotherIndexsLongOutage` in internal/gateway/elastic
- Cost: a syslog daemon's 503 takes one more lookup for each index

**The fix** is [marks in the blocks](../marks.md), for events that were saved at cluster version 4. A stand-in keeps its line's time and id, so its mark is found after its key has gone. A daemon's request that nothing identifies is [ZAP6](zap6-a-marked-requests-retry-counted-twice.md)'s limit.

An event without a time of its own is a limit. In one history a request is saved, its reply is lost, and the same bytes come again after the key window. In the other the reply arrives, and an hour later the sender says the same thing anew, as a heartbeat does, which the manual allows. The requests, their arrivals and the cluster's state are the same in both. The first wants one copy and the second two.

## Before marks

**How it showed.** A saved request had stand-ins in 16 indexes. It was retried for 3.5 key windows while two of five log nodes were down, and 10 of its lines then counted twice.

**Cause.** The fix of PRB1 prolongs only the request's own key, which an index that has only stand-ins does not know.

**Fix.** The stand-ins' key is prolonged too, in each index that may have some.

**What remains.** In a request that is saved in slices, each slice's stand-ins have a key of their own, and nothing prolongs an index that has only those. No fix was tried: the request would have to note which slices have stand-ins for which index.
