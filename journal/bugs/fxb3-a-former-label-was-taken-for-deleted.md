# FXB3: A rule's former label was taken for deleted

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): an edit that was taken at cluster version 2 is not remembered
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestErasureTakesJustWhatADeleteCovered` (`relabelled` and `rewritten`) in test/alerts
- Cost: up to 256 hashes, and 32 expressions of 512 bytes, in a stored definition
- Format: `former_labels` and `former_sources` in a stored rule. Replies leave them out.

## How it showed

A rule was paused and its own label changed. An unrelated delete then resolved its live alert, and erased the old label from the history.

## Cause

Only the present definition's labels were spared, and an alert does not record which of its labels came from events.

## Fix

A definition keeps hashes of the labels that earlier ones had, and erasure spares those. Sparing every label that is no column of the query would need nothing stored, but would keep deleted values after the query is edited.

So it is for the literals that earlier queries selected, and their selected expressions are kept as text, for [the search](alr9-one-users-delete-ended-anothers-alert.md). The whole earlier query is not kept: taking a person's name out of its `WHERE` is part of deleting them.

## The limit

Under d33a325, one rule had its own label `team=ada`, and another selected `who AS team`. Each fired, and was then paused and given the same new definition. Then the events with `id = 7` were deleted, which in the second history were ada's.
The logs keep no earlier definition, so the two states are the same. The first label should stay, and the second must go. Erasure wins.
c1638c7 did the same until its `finalize`. No build runs below version 3 any more, so every new edit is remembered.
