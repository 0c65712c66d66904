# EXT9: an OTLP point without a value was saved as 0

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test of fe104f07
- Test: `TestAnAbsentValueIsNeverZero` in internal/event/otel

**How it showed.** JavaScript writes NaN and the infinities as `null`. A counter of 1000, `null` and 1002 had an increase of 1503, and the reply was a full success.

**Cause.** The translation took an absent `oneof` for the double 0.

**Fix.** A number's point needs one of its two fields, or the flag for no recorded value. The same mistake was in a summary's `sum` and quantiles, where JSON's `null` passed for protobuf's default, and in a histogram with full buckets and no count. All are refused in the partial success.

**Cost.** A point whose value is 0 is walked once more. Not measured.
