# COR2: A held replacement struck after its repeat was refused

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestNoReplacementStrikesAfterItsRepeatWasRefused`, `TestAReplacementIsNotRefusedOnceAnotherTryHasMadeIt` and `TestNoDeleteOfASourceStrikesAfterItsRepeatWasRefused` in internal/ingest, `TestNoDeleteOfADefinitionStrikesAfterItsRepeatWasRefused` in internal/alert, `TestNoCallOnAGroupStrikesAfterItsRepeatWasRefused` in internal/control, `TestACallOnAGroupThatHasSucceededIsNotRefusedForItsRate` in test/contract
- Cost: a `quota_exceeded` or 429 of a replacement, a rule, a dashboard or a group takes 4 s, and writes a record. The 429 of a source's `DELETE` takes 2 s, and writes one to each shard that the source can lie on. They are 503 if that fails
- Upgrade: for a source's `DELETE`, the fix takes effect with `upgrade finalize`.
- Format: a `ForgetSource` with section 142 is judged against the note

## How it showed

A paused ingest node held a replacement. Its repeat got 422 `quota_exceeded`, or 429. Ten batches were then acknowledged, the node woke, and all ten were gone.

## Cause

These refusals left no trace in the log, as those of other calls did before [SV2](sv2-try-strikes-after-a-429.md). So nothing overtook the first try.

## Fix

The home notes the refusal before it is given. Every such refusal passes one place in the ingest node, whichever quota, rate or queue it comes from. The note needs no body.
A try that a quota refuses gets 503 instead if another under its key got in before the note.

A source's `DELETE` had the same mistake: its held try ended a source that its sender had gone on with. Its note has a target of its own, since an arrival on the source's counts as its end, and would refuse the batches in flight.
So had rules, silences and dashboards, whose refusals by a rate or a quota are now noted too. So had a group's `PUT` and `DELETE`, whose note is a record in the control log that changes nothing.
The calls on tokens need none. A held try makes a token whose secret only its own reply has, or ends one whose id never returns.
