# PUB2: points that differed in their own `job` were merged in silence

- Status: fixed
- Kind: loss
- Found by: a model's outside test of fe104f07
- Test: `TestASeriesGoesToOneStreamInAnyOrder` in internal/event/otel

**How it showed.** Two points that differed only in the attribute `job`, at 100 and 40, summed to 100, and the reply was a full success.

**Cause.** The resource's `job` and `instance` overwrite the point's labels, as in Prometheus, and nothing noticed that two streams met.

**Fix.** [EXT7](ext7-streams-in-one-series.md)'s rule covers it: one stream is saved, and the partial success counts the other. A first fix renamed the point's own to `exported_job`, and kept both. That gave working series new names at `finalize`, which doubled their sums ([OPE3](ope3-labels-change-at-finalize.md)), so it was taken out.

**Cost.** Such a sender must rename its attribute to have all its points saved.
