# TK2: A sender waited 8 s on each ingest node in turn for one paused gatherer

- Status: fixed
- Kind: hang
- Test: `TestNoBatchWaitsLongForAGathererThatWasSilentBeforeItCame` in internal/ingest
- Cost: A batch whose key is no UUIDv7 takes one more round trip, if its gatherer has saved none for the node in the last 2 s

**How it showed.** In an attack on [ND5's fix](nd5-writes-given-up-on-a-starved-node.md), on real processes. One of eight ingest nodes was stopped in a quiet cluster, and 5 s later a sender tried a batch through `up` until it was saved.
Two tries got 503 after 8.4 s each, and the third took 8 s. Before that fix the same took 8.3 s in all.

**Cause.** A node learns that a gatherer is paused only from a call of its own. In a quiet cluster that call is the batch, which then can't be saved elsewhere, and the next try may meet a node that knows no better.
So the wait grew with the number of ingest nodes, and ND5's fix doubled it.

**Fix.** A node that has not heard from the gatherer lately first sends it an empty report of rates. If that is not answered within the usual 4 s, the batch has gone nowhere, and the node saves it itself.
Only a try that comes within 2 s of the pause can still get 503, so the next one succeeds.
