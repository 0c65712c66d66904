# FXB3: A rule's former label was taken for deleted

- Status: partly fixed: a label that was changed before the upgrade was finalized is not remembered, nor is a literal of an earlier query
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestErasureTakesJustWhatADeleteCovered/relabelled` in test/alerts
- Cost: up to 256 hashes in a stored definition
- Format: `former_labels` in a stored rule. Replies leave it out.

## How it showed

A rule was paused and its own label changed. An unrelated delete then resolved its live alert, and erased the old label from the history.

## Cause

Only the present definition's labels were spared, and an alert does not record which of its labels came from events.

## Fix

A definition keeps hashes of the labels that earlier ones had, and erasure spares those. Sparing every label that is no column of the query would need nothing stored, but would keep deleted values after the query is edited.
