# PUB2: a point's own `job` was replaced by its resource's

- Status: fixed
- Kind: loss
- Found by: a model's outside test of fe104f07
- Test: `TestAPointKeepsItsOwnJobAndInstance` in internal/event/otel

**How it showed.** Two points that differed only in the attribute `job`, at 100 and 40, summed to 100.

**Cause.** The resource's `job` and `instance` overwrote the point's labels.

**Fix.** The point's own become `exported_job` and `exported_instance`, as in a scrape. That depends on the point alone, so it holds across requests too. It waits for cluster version 5, or one stream would be two series for as long as an upgrade lasts. Until then [EXT7](ext7-streams-in-one-series.md)'s check tells the sender.

**Cost.** Such points begin new series at `finalize`.
