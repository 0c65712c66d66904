# TEA17: A webhook never got the end of a deleted rule's unknown

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestDeletingAnUnknownRuleEndsThat` in internal/alert
- Cost: none
- Upgrade: A webhook now gets `known` with `"reason": "deleted"` and no positions when an unknown rule is deleted.

## How it showed

A webhook's last word stayed `unknown`, and a namesake of the rule sent that again.

## Cause

That change was dropped for webhooks on purpose.

## Fix

It is sent as `known`, with the reason `deleted`.
