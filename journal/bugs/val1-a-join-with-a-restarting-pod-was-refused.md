# VAL1: A join whose one side often changed its pod was refused

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test of this round's fixes
- Test: `TestBoundsOfPromQL/made` in test/contract
- Cost: one more entry in a map for each pair, whose time was not measured

**How it showed.** A panel divided 400 series by one gauge, whose pod had been replaced 24 times in the range. It got a 422, where fe104f07 answered.

**Cause.** The fix for [BND5](bnd5-made-series-not-charged.md) charged each further pair for all of the range's steps, though pairs may have the same result.

**Fix.** A pair pays for steps only if its result's labels are new. Any other pays for the labels that the engine keeps of it.
