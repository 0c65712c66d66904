# THR1: Stand-ins aged while another index failed their request, and counted twice

- Status: partly fixed: not for a request in slices
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAStandInCountsOnceAfterAnotherIndexsLongOutage` in internal/api/elastic, where `TestASlicesStandInCountsOnceAfterAnotherIndexsLongOutage` is expected to fail
- Cost: a syslog daemon's 503 takes one more lookup for each index

**How it showed.** A saved request had stand-ins in 16 indexes. It was retried for 3.5 key windows while two of five log nodes were down, and 10 of its lines then counted twice.

**Cause.** The fix of PRB1 prolongs only the request's own key, which an index that has only stand-ins does not know.

**Fix.** The stand-ins' key is prolonged too, in each index that may have some.

**What remains.** In a request that is saved in slices, each slice's stand-ins have a key of their own, and nothing prolongs an index that has only those. No fix was tried: the request would have to note which slices have stand-ins for which index.
