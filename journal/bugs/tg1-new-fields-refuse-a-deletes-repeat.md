# TG1: A delete struck after new fields had got its repeat refused

- Status: fixed
- Kind: lost data
- Test: `TestNoTryOfADeleteStrikesAfterNewFieldsGotItsRepeatRefused` in internal/writer
- Cost: An error of SQL in a condition that has a name such as `dataset.field`, or a quoted literal that takes a field's type, takes 2 s, writes a record and counts against `definition_changes_per_minute`. Without a key such a delete gets 503 in place of 400 for up to 2 minutes after the same one was made

**How it showed.** In an attack on [SV1](sv1-try-struck-after-a-quota-refused-its-repeat.md)'s fix, on fake logs. The first try of `greatest(n, '3') = 10` passed its check and was paused. An event then gave `n` a string, and the repeat got 400,
since it now compared a string with a number. The first try woke and struck, above whatever had been acknowledged since. The same went for `d.n = 10` once a field `"d.n"` had come, or a shard's list of fields was [full](sx1-names-resolved-by-a-full-list-of-fields.md).

**Cause.** Every error of SQL was taken for a fault of the text alone, which no try could have passed, so it left no trace.
And without a key, a refusal that still held at a second look was returned although an earlier try had reached the home and not yet the other shards.

**Fix.** If a condition's meaning depends on the dataset's fields, any `bad_query` for it is remembered as SV1's refusals are. If another try without a key has begun, the answer is 503.
