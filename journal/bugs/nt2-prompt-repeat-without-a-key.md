# NT2: Without a key, a first try can strike after a repeat that came within 2 s

- Status: fixed
- Kind: wrong answer
- Test: `TestAPromptRepeatWithoutAKeyIsNotUndone`, `TestAFirstTryNeverStrikesAfterItsRepeatWasRefused` and `TestADeleteWithoutAKeyIsRefusedOnlyWhileItsOrderMatters` in internal/writer, `TestADropOfATenantIsOvertakenByItsRepeatHoweverSoonOrLate` in internal/control; `TestAPromptRepeatDoesNotUndoLaterSettings` and `TestAPausedFirstTryUndoesNoSettings` in internal/writer, `TestAPromptRepeatWithoutAKeyUndoesNoLaterCall` in internal/control, `TestAPromptRepeatWithoutAKeySparesALaterDefinition` in internal/alert; `TestAFirstTryThatWasHardlyHeldUpDoesNotUndoLaterSettings` and `TestAChangeOutlastsTheFirstTryOfTheCallBeforeIt` in internal/writer, `TestAFirstTryThatWasHardlyHeldUpUndoesNoLaterCall` in internal/control, `TestAFirstTryThatWasHardlyHeldUpSparesALaterDefinition` in internal/alert
- Cost: These take 2 s: a drop of a dataset or a tenant without a key, a `PUT` or drop that lengthens or ends a retention, and a delete's refusal for a missing dataset or field. A delete without a key gets 503 within a second of the same one, if events came in between. Any other change without a key gets 503 if the same change and then a different one were made while it was under way, or just before it if it was held up for a second. On a dataset, a rule or a dashboard it reads from the log once more. A change of a setting, a limit, a member, a rule or a dashboard waits until 2 s after the last call without a key that set the same one, so a script without keys changes one thing once a second. Each change reads from the log once more to learn that. Each call is remembered in up to three more entries, for 2 minutes. New fields in shard and control records
- Upgrade: A drop without an `Idempotency-Key` takes 2 s, as does lengthening a retention, and a delete's refusal for a missing dataset or field. A change that follows a call without a key on the same setting, limit, member, rule or dashboard waits until 2 s after that call.

## How it showed

By reasoning, as a limit of the fix of C2, and then in the test. It lost data: a drop, a delete or a short retention took events that were written after its repeat had been answered.

## Cause

Nodes agree on the time only roughly, and a stall of under a second goes unnoticed. So calls that arrive that close together have no known order.

In one history a drop reaches a node that then pauses. Within a second it is repeated elsewhere, and the dataset is filled anew. In the other, one caller drops and refills, and a second caller's drop arrives just after.
With clocks that differ by that second, the records and their dates are the same. The first must spare the new events, and the second must take them.

## Fix

There are two ways out: delay the repeat, so that the second history can't happen, or refuse the call whose order is unknown. Each call that can take events has the cheaper one: see [Time](../../docs/internals/time.md#calls-that-are-repeated).

- Drops are rare, and wait. So do refusals of deletes, which no key can cover since it stays free.
- A first try that sets a retention harms only once that has been lengthened. So the lengthening waits, and the far more common setting does not.
- Waiting would hold one caller to a delete every 2 s, where the quotas allow 5 a second. So a delete is refused instead, and only when the two histories differ.

The margin is that of C2's fix. It holds while an unnoticed stall and the difference between two nodes' agreed times add up to less than a second.

## The other calls

Neither way suits changes of settings, limits, members, rules and dashboards. Waiting would make 1,000 rules take over half an hour to define, and refusing would answer 503 to every script that sets something, changes it and sets it back.

But that script's third call is new, and a first try has been held up. So the log remembers the last call of each content, and a try that would change something yields to such a twin (`logtypes.Outset`):

- if the twin was recorded after the try first heard from the log. Positions tell that, however short the pause and whatever the clocks say;
- or if the try was over a second old by then, and the twin may have arrived after it.

Refusing every held-up try that any call may have followed would need no new format. It would also refuse a script's next call whenever a log is slow for a second.

## The try that is hardly held up

That left a try that is held for under a second before it first hears from the log, while its repeat and a later change are both answered. Its node sees just what it sees of the script's third call: a new request, with a twin and another change shortly before it.
So one of the two histories must pay. Either the script's third call is refused, or its second waits until 2 s after the first, and so overtakes every try of that. The second waits (`logtypes.Keyless`), and these keep that cheap:

- Only a call that changes something waits, and only for calls without a key that named the same setting or limit. So 1,000 different rules wait for nothing, nor do a new tenant's first limits.
- The 2 s count from the arrival of the earlier call, not from the end of its own wait. So only every second call of a script waits, and 30 changes of `partitions` take 30 s.
- A call looks once. What is recorded later is concurrent with it, so no other caller can keep it waiting.
- A first version refused calls that had been served before. The end of a wait overtook slow calls that were nobody's first try, and calls that woke together took each other for repeats.
  Now that end counts only against a try with a twin, and a try that must yield succeeds if a change that was made meanwhile has overwritten it anyway (`logtypes.LastChange`).

One refusal is new. A call that waits gets 503 if a twin came less than a second before it and was undone already, and a change of other settings is made over a second into its wait. That takes several callers on one thing at once.
