# ONC9: a stored Loki push with a cut line got 400 when it came again

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test of this round's fixes
- Test: `TestALineThatWasSavedCutIsNotTakenForRemoved` in internal/gateway/elastic

**How it showed.** A line over `value_bytes` was saved cut. After the key window the same push got 400, with advice that would have counted all of its lines twice. fe104f07 did that only if the limit had been raised meanwhile.

**Cause.** The push was answered by its mark before it was sifted. The uncut line was then sought by its values, and taken for removed.

**Fix.** If a time has as many visible rows with the request's mark as the request has events of that time, all of them are there, whatever their values. Values are compared only if some are missing.

**Cost.** None was seen, and it was not measured.
