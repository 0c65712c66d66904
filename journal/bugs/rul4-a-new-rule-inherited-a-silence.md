# RUL4: A new rule was silenced by its deleted namesake's silence, unannounced

- Status: fixed
- Kind: wrong answer
- Found by: a model's trial of the page
- Test: `TestNoRuleMisleadsInSilence/apply` in test/alerts

## How it showed

A rule was silenced and deleted. A new rule of that name was silenced at once, and nothing said so.

## Cause

A silence matches names, and a `PUT` had no way to warn.

## Fix

A `PUT`, also a dry one, warns of each silence that matches the rule, and `alert apply` prints that. Ending a silence with its rule was rejected:
a deploy may silence a name, and then delete and make the rule, and that silence must hold.
