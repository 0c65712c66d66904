# TEA21: A removed target never got an alert's end

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestARemovedTargetGetsJustTheEndsOfWhatItWasTold` in internal/alert
- Cost: none
- Upgrade: Once the upgrade is finalized, a target that is removed from a rule is still called when the alerts that it was told of end.
- Format: Tag 220 in `PutRule`, and the flag 8 of a rule's target with the ends that it awaits.

## How it showed

Targets were replaced while an alert fired. None of them heard of its end.

## Cause

A removed target was owed only the changes up to its removal.

## Fix

It stays in the rule's state with hashes of what held then, and gets just those ends. Ending them at the removal would be simpler, but is a false all-clear, and closes a live page when only a URL's password changes. A removed Alertmanager gets no more repeats of firings, so there they lapse after two hours.
