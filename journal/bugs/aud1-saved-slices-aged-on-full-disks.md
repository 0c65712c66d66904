# AUD1: A sliced `_bulk` that was retried through full disks counted twice

- Status: fixed: within the bounds that remain of [PRB1](prb1-healthy-indexes-aged-in-anothers-outage.md)
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestSavedSlicesCountOnceAfterALaterOneHasFailedForLong` in internal/api/elastic
- Cost: PRB1's, now for one index too: its 503 comes up to 2 s later while its shard is silent
- Upgrade: the fix takes effect with `upgrade finalize`, as slices do.

**How it showed.** Three slices of a request for one index fitted the blob disks, and the fourth did not. It was retried for 80 s, under a key window of 30 s. Once room was freed, its 12,000 documents were 15,066 events.

**Cause.** The heartbeats' probe still fitted, so the saved slices' keys aged. PRB1's fix kept keys only for a request with several indexes, though one index can be several batches too.

**Fix.** That condition is gone. A `_bulk` that gets 503 while it is saved keeps the keys of each index that knows it. So does one that a node can't hold, and finds that another has saved.
