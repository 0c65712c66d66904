# FXB2: An undelivered end stopped erasure

- Status: fixed
- Kind: deleted data returned
- Found by: a model's outside test
- Test: `TestErasureTakesJustWhatADeleteCovered/behind` in test/alerts
- Cost: one more search and rewrite of the log's files for a rule with an undelivered change
- Format: `EraseLabels` may name a change that follows an undelivered one.

## How it showed

A removed, dead target awaited one end. Later changes, which it was never to get, kept a deleted label. An alert that ends while muted held up the silenced changes after it in the same way.

## Cause

Erasure stopped at the first change that some target had not taken.

## Fix

`Rule.Owes` decides for each change, and erasure goes on past those that are owed. An erased change is sent to nobody.
