# FXB7: A paused rule on mixed types kept a deleted label

- Status: fixed, but for the labels that [PRB5](prb5-a-label-that-was-not-sought-passed-for-deleted.md) leaves
- Kind: deleted data returned
- Found by: a model's outside test
- Test: `TestErasureTakesJustWhatADeleteCovered` (`mixed`, `unknown` and `dropped`) in test/alerts; `TestErasureNeedsNoAnswer` and `TestARuleStaysUnknownThroughAnErasure` in internal/alert
- Cost: an unknown rule's alert is also ended if its events have expired, at the next delete in its datasets
- Upgrade: After `finalize`, a `resolved` may have `"reason": "events_deleted"` and no positions, and may come while its rule is `unknown`.
- Format: From cluster version 3, tag 224, the flag 2 in a set of changes, and an outage's number in a rule that is read.

## How it showed

After a rule was paused, an event had a number as text. A deleted user's alert stayed.

## Cause

Erasure refused the same answers as an evaluation does, and tried again for ever.

## Fix

Erasure reads the labels in the rows, whatever the answer warns of.

That left the rules that have no answer at all. Their alerts now end by a record that has no answer, says so, and leaves the rule unknown. Erasing a label in place would not do, since PagerDuty's key and an Alertmanager's end need it.
So that an outage ends nothing, the remaining events must have been searched. [FXB3](fxb3-a-former-label-was-taken-for-deleted.md) has how that search finds computed labels.

An unknown's end took its key from the last change, which may now be such an end. So those pass the key on. A reading of the rule has it too, or a sender's last check would resolve PagerDuty's `unknown`.
