# CLI1: OTLP points at just the same instant still merged in silence

- Status: fixed
- Kind: loss, in no release
- Found by: a model's test of the fix
- Test: `TestAPointWithAnotherValueIsNoRepeat` and `TestASeriesGoesToOneStreamInAnyOrder` in internal/event/otel

**How it showed.** 500 and 900 came in one stream at the same nanosecond, as when a Collector drops an attribute. Only 900 was kept, with a full success.

**Cause.** [EXT7](ext7-streams-in-one-series.md)'s first fix took any point of the same nanosecond for a repeat. A stream's hash also lacked the schema's URL, and whether a sum is monotonic.

**Fix.** A second point in a millisecond is a repeat only if its values are equal too. The hash has both fields.

**Cost.** A hash of each sample's value. Not measured.
