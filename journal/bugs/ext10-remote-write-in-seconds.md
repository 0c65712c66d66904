# EXT10: remote write in seconds landed in 1970

- Status: fixed, but for the time 0
- Kind: other broken promise
- Found by: a model's outside test of fe104f07
- Test: `TestTimesInAnotherUnitAreLeftOut` in internal/event/samples

**How it showed.** Samples with times in seconds, or with none, got 204 and were dated January 1970.

**Cause.** Only the upper bound was checked.

**Fix.** A time that is from 2000 to 2261 when read as seconds is refused by name. The time 0 is still saved, with a warning. Protobuf writes no time and the time 0 as the same bytes, and Prometheus's own suite loads nearly all its data at 0, so refusing one refuses the other.

**Cost.** No sample can be dated from 11 January to 17 April 1970.
