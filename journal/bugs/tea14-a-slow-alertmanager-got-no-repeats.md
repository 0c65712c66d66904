# TEA14: A slow Alertmanager got no repeats

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestASlowAlertmanagerGetsRepeats` in internal/alert
- Cost: none

## How it showed

One that took 1.5 s for each call did not hear of a firing alert for 88 s.

## Cause

Repeats waited until it had caught up, and it got one record in each call.

## Fix

A call has up to 200 changes of any records, and repeats that are due go first.
