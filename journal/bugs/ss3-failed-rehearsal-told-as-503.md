# SS3: A delete without a key whose rehearsal failed got 503 again and again

- Status: fixed
- Kind: hang
- Test: `TestADeleteThatFailsItsRehearsalIsToldSo` in internal/writer
- Cost: It still gets 503 for up to 2 minutes after the same delete was made, since that may be a try of it which is still under way

**How it showed.** In a model's review of [SL2's fix](sl2-delete-refused-while-another-try-had-begun.md), which brought it in, and then on fake logs. A delete that divides was made, and sent again minutes later, when the dataset had values that it can't be exact for.
It got 503 in place of the 400 that says what to do.

**Cause.** The home remembered the same delete and the checks passed, which was taken for a race with another try. But the checks don't include the rehearsal, and a home remembers a call until it next sweeps its memory, however late that is.

**Fix.** The earlier delete counts only during its life, after which the shards void its copies.
