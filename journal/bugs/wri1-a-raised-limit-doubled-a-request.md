# WRI1: A request without ids counted twice once a limit was raised

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestARequestCountsOnceAfterTheKeyWindowWhateverTheLimitsAre` and `TestASiftedRequestCountsOnceAfterTheKeyWindowWhateverTheLimitsAre` in internal/gateway/elastic
- Cost: a request that can't be saved as it is asks the log two more questions. Its batch is not forwarded if its latest event is left out. Not measured
- Format: a selection's remembered time, from cluster version 5

A limit refused the latest of 100 documents. The limit was raised, the same bytes came after the key window, and there were 199 rows. A lowered limit could do the same to a request that also had a bad event.

**The cause.** A shard remembers one time for a forgotten batch, and doubts a batch that has that time. It was the latest of the events that had been selected, while the mark is that of the whole request.

**The fix.** From cluster version 5 a selection is remembered by its request's latest time. And before any selection is made, the gateway asks whether any of the request's times is a forgotten one, and then looks for its marks. If it finds one, nothing is selected again, and the blocks tell each item's fate: see `internal/gateway/elastic/recall.go`.

**What is left.** A selection from before version 5 is remembered as it was, so it still doubles if its request later fits whole. A request that now fits one batch looks only for its own mark, and so misses an earlier try in parts whose first part has since expired or been deleted.
