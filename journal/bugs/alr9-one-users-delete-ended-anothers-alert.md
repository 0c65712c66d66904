# ALR9: Deleting one user resolved another's paused alert

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test, as a lead
- Test: `TestErasureTakesJustWhatADeleteCovered/compared` in test/alerts
- Cost: for a label that no field has, one more search for each expression that the rule selects

## How it showed

A rule's label was `upper(who)`, and its `HAVING` compared each user with all. Deleting ada ended bob's alert, and erased his label.

## Cause

A computed label was looked for only in the rule's own answer, and without ada that had no row for bob.

## Fix

Each expression that the query selects from single events is searched as a field is, whatever rows the rule keeps. A label that is computed from several events, as by `string_agg`, still rests on the answer: it may hold the deleted value.
