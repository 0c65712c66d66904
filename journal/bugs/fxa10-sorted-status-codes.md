# FXA10: A rule that sorted status codes was refused

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestNoWrongZeros/ranks_of_text` in test/contract
- Cost: one more look at each group, where a `LIMIT` cuts groups that are sorted by numbers written as text

## How it showed

A rule with `ORDER BY status LIMIT 100` over `"500"` and `"503"` was refused. d33a325 took it.

## Cause

[TEA2's fix](tea2-weights-as-text.md) warned of any such text under a `LIMIT`, whether or not it changed the rows.

## Fix

A scan does not warn if its `LIMIT` is not reached and it has no `OFFSET`. Groups that are cut warn only if numbers would rank otherwise. Events, and groups that take several passes, are dropped before the end, so a cut of those still warns.
