# TEA2: A rule passed over weights that were written as text

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestDefinitions/weights` and `TestNoWrongZeros/ranks_of_text` in test/contract
- Cost: none
- Upgrade: A weight such as `"100"` now counts as 100. A rule that ranks or matches numbers written as text is now refused or `unknown`: cast the field.

## How it showed

Five errors with `"sample_rate": "100"` counted 5, and the rule stayed `ok`. `greatest`, `ORDER BY … LIMIT`, `rank()` and `INTERSECT` mistook such text in silence.

## Cause

A bad weight only warned, in words that rules did not look for. The others did not warn.

## Fix

A weight's text is read as its number, and [any other is refused](kn10-bad-weights.md). The other forms, and joins, raise the warning that leaves a rule without an answer. Of a sort, only the first key is looked at.
