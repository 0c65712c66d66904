# SV1: A delete or a PUT struck after a quota or a rehearsal had refused its repeat

- Status: fixed
- Kind: lost data
- Test: `TestNoTryStrikesAfterAnotherWasAnswered` and `TestNoTryOfADeleteStrikesAfterAnotherFailedItsRehearsal` in internal/writer
- Cost: A `PUT` of a dataset that gets `quota_exceeded` takes 2 s longer and writes a record. So does a delete that gets `quota_exceeded`, `query_too_large` or `numeric_overflow`, which also counts against `definition_changes_per_minute`. Without a key that delete gets 503 instead for up to 2 minutes after the same one was made

**How it showed.** On fake logs, with two tries held at each pair of their steps. The first try of a delete was paused. Its repeat was refused, since its rehearsal failed or its condition was over the limit.
Batches were acknowledged, and then the first try woke and deleted them. Likewise a `PUT` set its retention after its repeat had been refused for `partitions`.

**Cause.** Only a refusal for a missing dataset or field, or `bad_query`, left a trace in the log. But one try can pass a quota or a rehearsal that the next one fails.

**Fix.** These refusals too wait until the order of the tries is beyond doubt, and have the home remember their arrival. The key stays free.
Then they look again: if another try was quicker, they finish its work and succeed, or get 503. A 429 is [SV2](sv2-try-strikes-after-a-429.md).
