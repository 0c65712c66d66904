# PUB4, PUB5: Rules read `$externalLabels` and `ALERTS`, which were always empty

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestTemplatesThatCannotWorkAreRefused` in internal/alert/template, `TestAStoredLabelThatAPutWouldRefuseStopsNoAlert` in internal/alert, and `TestRulesInPromQL` in test/alerts
- Cost: such a `PUT` is now 400

**How it showed.** A label from `$externalLabels.cluster` removed the series' own (PUB4). A rule that counted `ALERTS` stayed `ok` (PUB5).

**Cause.** Nothing provides either, and nothing checked for them.

**Fix.** A `PUT` refuses both by name, and `ALERTS` only if the dataset has no such series. Stored rules go on as they did.
