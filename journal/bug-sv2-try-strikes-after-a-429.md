# SV2: A try that is held up can strike after its repeat got 429

- Status: open
- Kind: lost data
- Test: `TestNoTryOfADeleteStrikesAfterAnotherWasOverARate` in internal/writer is expected to fail
- Cost: None
- Known issue: If a delete, a drop or a `PUT` of a dataset has an unknown outcome, and its repeat gets 429, the first try may still take effect for the rest of its 2 minutes. It can then take events that were acknowledged after the 429. Send the call again after `Retry-After` until it gets another answer, and only then send events that it must spare.

**How it showed.** In a review, and then for a delete on fake logs. The first try was paused, the repeat was over `deletes_per_second`, a batch was acknowledged, and the first try woke and deleted it.
Drops and `PUT`s leave no trace of a 429 either. A sender that goes on repeating loses nothing by this, since its last try would take the same events.

**Cause.** A 429 writes nothing, so nothing overtakes the first try.

**What is left to try.** No fix has been tried. [SV1's](bug-sv1-try-struck-after-a-quota-refused-its-repeat.md) would serve for the other rates, at a wait of 2 s and a record for each 429, under the very overload that they are to shed.
It can't serve for `definition_changes_per_minute`, which is [what bounds those records](bug-np9-calls-that-change-nothing.md). There only a 503 in place of the 429 would say that the outcome is still unknown.
