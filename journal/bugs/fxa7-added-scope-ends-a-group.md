# FXA7: An expiring token that added a scope to a lasting group ended all of its rights

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAGroupKeepsItsLastingRightsWhenAddedOnesEnd` in internal/control
- Cost: none
- Format: a group has `afterwards`

## How it showed

Once the token had expired, no member could sign in. It came with [TEA6](tea6-lasting-rights-through-a-group.md), and was never released.

## Cause

A group had one end for all of its rights.

## Fix

It falls back on those that it had with no end.
