# EXT3: the order of a map's keys split an OTLP series

- Status: fixed
- Kind: double count
- Found by: a model's outside test of fe104f07
- Test: `TestAMapGivesOneLabelInAnyOrder` in internal/event/otel

**How it showed.** One counter at 100 became two series, and summed to 200.

**Cause.** A label's text had a map's pairs as they came.

**Fix.** Keys are sorted at every depth, from cluster version 5 on. An infinite attribute is still spelt `+Inf`, since equal values already gave equal labels there.

**Cost.** A series whose map was not sorted begins anew at `finalize`.
