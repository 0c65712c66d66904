# TEA4: A paused rule kept a deleted user's label

- Status: fixed
- Kind: deleted data returned
- Found by: a model's outside test
- Test: `TestErasureTakesJustWhatADeleteCovered` in test/alerts
- Cost: none
- Upgrade: A paused rule now resolves an alert whose label's events were all deleted. Set `erase_labels: false` to keep it.

## How it showed

A user was deleted while a rule that fired for her was paused. Its alerts went on naming her, and on resuming so did its history, for good.

## Cause

An erasure counted as finished for a paused rule, whose alerts no answer had replaced.

## Fix

Erasure examines a paused rule's alerts too. If one has a label that no event has, the query is run once and only that alert's end is recorded, which is delivered and then erased. Erasing the alert in place would have left its targets without an end that they can match.
