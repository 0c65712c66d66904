# PRB5: An unknown rule's alerts were resolved though their events remained

- Status: fixed, from cluster version 4
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestErasureTakesJustWhatADeleteCovered` (`untraced` and `unnested`) in test/alerts, `TestColumnSources` in internal/sql/inspect, and those marked PRB5 in internal/alert/erasure_test.go
- Cost: an alert whose events remain may end as `unverified`, and fire again
- Format: tag 208, and a set of changes' flag 4

## How it showed

Rules fired for ada and bob, and then their lookup table was dropped. That counts as a delete, and resolved both alerts with `events_deleted`, if their labels came from `unnest`, `string_agg` or an expression over an alias.

## Cause

[FXB7](fxb7-a-paused-rule-on-mixed-types-kept-a-label.md)'s fix ended every alert with a label that was not found. But only the rule's own query can find these, and it failed.

## Fix

Without an answer, an alert ends only for a label that was sought wherever it can come from, or if all of the rule's datasets are gone. `ColumnSources` tells that from the text, and says no where in doubt.
The other alerts and their changes wait, and are examined again after the rule's next answer.

An edit of the query notes, among `former_labels`, which of the alerts' labels the old one did not trace. Those end no earlier alert without an answer. A label from a plain `unnest` in `FROM` is sought among the arrays' elements.

From cluster version 4 that wait has a deadline, at seven tenths of `erase_within`. If the rule has no answer by then, it is recorded as unknown, and the alerts that could not be confirmed end with the reason `unverified`. That holds for an outage too. They fire again at the next answer.

This is a choice. Targets match an end by its labels, so without an answer either the labels or the alert must go. `unknown` stays open meanwhile, so nobody sees an all-clear.
