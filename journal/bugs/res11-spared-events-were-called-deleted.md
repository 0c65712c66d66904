# RES11: events that a repeat had spared were reported as deleted

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test of fe104f07
- Test: `TestARetryOfEventsThatARepeatedDeleteSparedSucceeds` in internal/gateway/elastic

**How it showed.** After a repeat by positions, a shipper's retry of ten stored events got 409 for each, with the advice to use a new key. That counted them twice.

**Cause.** The writer took a delete's condition as proof that the events were gone, without asking which blocks it spares. A retired delete no longer says that.

**Fix.** In a shard that has had a rollback, a matching condition only raises the doubt, and the blocks decide.

**Cost.** Such a retry takes a lookup.
