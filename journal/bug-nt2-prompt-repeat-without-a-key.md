# NT2: Without a key, a first try can strike after a repeat that came within 2 s

- Status: partly fixed
- Kind: wrong answer
- Test: `TestAPromptRepeatWithoutAKeyIsNotUndone`, `TestAFirstTryNeverStrikesAfterItsRepeatWasRefused` and `TestADeleteWithoutAKeyIsRefusedOnlyWhileItsOrderMatters` in internal/writer, `TestADropOfATenantIsOvertakenByItsRepeatHoweverSoonOrLate` in internal/control; expected to fail: `TestAPromptRepeatDoesNotUndoLaterSettings` in internal/writer
- Cost: These take 2 s: a drop of a dataset or a tenant without a key, a `PUT` or drop that lengthens or ends a retention, and a delete's refusal for a missing dataset or field. A delete without a key gets 503 within a second of the same one, if events came in between
- Known issue: If a change of settings, limits, a member, a rule or a dashboard has no `Idempotency-Key`, and both its repeat and another change of the same thing follow within 2 s, a paused node can undo that other change up to 2 minutes later. No events are lost by it. Send a key, as the Go client and the commands do.
- Upgrade: A drop without an `Idempotency-Key` takes 2 s, as does lengthening a retention, and a delete's refusal for a missing dataset or field.

## How it showed

By reasoning, as a limit of the fix of C2, and then in the test. It lost data: a drop, a delete or a short retention took events that were written after its repeat had been answered.

## Cause

Nodes agree on the time only roughly, and a stall of under a second goes unnoticed. So calls that arrive that close together have no known order.

In one history a drop reaches a node that then pauses. Within a second it is repeated elsewhere, and the dataset is filled anew. In the other, one caller drops and refills, and a second caller's drop arrives just after.
With clocks that differ by that second, the records and their dates are the same. The first must spare the new events, and the second must take them.

## Fix

There are two ways out: delay the repeat, so that the second history can't happen, or refuse the call whose order is unknown. Each call that can take events has the cheaper one: see [Time](../docs/time.md#calls-that-are-repeated).

- Drops are rare, and wait. So do refusals of deletes, which no key can cover since it stays free.
- A first try that sets a retention harms only once that has been lengthened. So the lengthening waits, and the far more common setting does not.
- Waiting would hold one caller to a delete every 2 s, where the quotas allow 5 a second. So a delete is refused instead, and only when the two histories differ.

The margin is that of C2's fix. It holds while an unnoticed stall and the difference between two nodes' agreed times add up to less than a second.

## What is left

Either way would work for the other calls too, and was not taken. Waiting would make 1,000 rules take over half an hour to define, and miss the 30 changes of `partitions` a minute that the quotas allow.
Refusing would answer 503 in a healthy cluster to every script that sets something, changes it and sets it back.
