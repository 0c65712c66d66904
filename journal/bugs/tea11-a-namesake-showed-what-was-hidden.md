# TEA11: A rule's namesake showed what was hidden

- Status: fixed
- Kind: security
- Found by: a model's outside test
- Test: `TestALimitedTokenSeesNothingOfItsRulesNamesake` in internal/alert
- Cost: none
- Upgrade: A token that is limited to datasets no longer sees another token's silence that is older than its rule, nor removed targets under `undelivered`. Use a token without that limit for those.

## How it showed

A limited token made a rule under the name of a deleted one on a hidden dataset. It saw that one's silence, audit entries and target.

## Cause

All three went by the name's present holder.

## Fix

A limited token sees only the audit entries and silences from since the rule or dashboard was made, by the audit trail, and its own silences. It sees no removed target. Where the trail no longer reaches back, older silences stay hidden.
