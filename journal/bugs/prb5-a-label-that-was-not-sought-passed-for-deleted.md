# PRB5: An unknown rule's alerts were resolved though their events remained

- Status: partly fixed: some deleted labels still wait for an answer
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestErasureTakesJustWhatADeleteCovered/untraced` in test/alerts, `TestColumnSources` in internal/sql/inspect, and `TestALabelThatWasNotSoughtEndsNoAlertUntilItsDatasetIsDropped` in internal/alert. Also `TestErasureTakesJustWhatADeleteCovered/unnested` and `TestAnUntracedLabelOfAnEarlierQueryIsSpared`. `TestAnAggregatedLabelIsErasedWithoutAnAnswer` is expected to fail
- Cost: a rule whose query fails keeps some deleted labels past `erase_within`. d33a325 kept all of them

## How it showed

Rules fired for ada and bob, and then their lookup table was dropped. That counts as a delete, and resolved both alerts with `events_deleted`, if their labels came from `unnest`, `string_agg` or an expression over an alias.

## Cause

[FXB7](fxb7-a-paused-rule-on-mixed-types-kept-a-label.md)'s fix ended every alert with a label that was not found. But only the rule's own query can find these, and it failed.

## Fix

Without an answer, an alert ends only for a label that was sought wherever it can come from, or if all of the rule's datasets are gone. `ColumnSources` tells that from the text, and says no where in doubt.
The other alerts and their changes wait, and are examined again after the rule's next answer.

An edit of the query notes, among `former_labels`, which of the alerts' labels the old one did not trace. Those end no earlier alert without an answer. A label from a plain `unnest` in `FROM` is sought among the arrays' elements.

## What remains

- While the query fails, the deleted user's alert stays too, unless it also has a label that can be sought. None can in a query with a set operation, `VALUES`, another function in `FROM` or a list of column names. Nor can an aggregate, an expression over an alias or `time`, or one over several fields in a query with a join. Nor can an array's element, in a dataset that has too many for one query's memory. A paused rule keeps the alert until it is resumed, or a later delete finds its query working. A search that follows a label through the query's `FROM` would close most of this.
- An edit from before `finalize` notes nothing: see [FXB3](fxb3-a-former-label-was-taken-for-deleted.md). `TestAnUnnestedLabelOfAnEarlierQueryIsSpared` is expected to fail.
