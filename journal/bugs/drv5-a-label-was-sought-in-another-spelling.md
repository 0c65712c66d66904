# DRV5: An unrelated delete resolved alerts whose labels were times, arrays or numerics

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestErasureTakesJustWhatADeleteCovered` (`typed` and `derived` for `unknown` rules, and their `_paused` forms) in test/alerts
- Cost: an erasure reads the tenant's audit trails, and makes a second query for a computed label that looks like a time, a number or an array

## How it showed

A rule grouped by `day::date`, an array or a numeric with final zeros. While it was `unknown`, any delete resolved its alert with `events_deleted`. d33a325 did not do that.
A healthy rule's history lost such labels, and those from `attrs->>'user'` of a flattened object, as in d33a325. The tester also suspected that removing a derived field would resolve its alert, and it did.

## Cause

The search compared a cast to text with the label, which is written as in an answer: `2026-03-21` against `2026-03-21T00:00:00Z`. That counted as sought.
It skipped an expression over `attrs`, since only `attrs.user` is a field. A derived field was sought only as it is now.

## Fix

Where the cast finds nothing, the search compares `to_jsonb` with the label's few spellings, and selects the value itself. If that query fails, the label was not sought. A time that the query selects as a literal stays, and a flattened object counts as a field.

The dataset's audit trail has the earlier expressions of its derived fields, and these are searched too. A label counts as not sought if it was computed over a derived field that has changed since, or is older than all of a full trail. It then waits for an answer, as in [PRB5](prb5-a-label-that-was-not-sought-passed-for-deleted.md).

A first version compared with `jsonb` parameters. It ended no alert of a rule with 1,000 dates, and few of one with labels such as `[1e999]`. Comparing the JSON's text ended just the right ones.

The tests first dropped the lookup table under running rules, and failed twice in 20 runs. A drop empties a table before it ends it, so a query in between has no rows, and such an answer ends the alerts. Pausing the rules first mended that, but left `unknown` ones untested. The table is now read with `NOT IN`, where an empty one changes no answer, and both states are tested. That also needs `IS NOT NULL`: an event without the field passes `NOT IN` an empty table, and fired a third alert.
