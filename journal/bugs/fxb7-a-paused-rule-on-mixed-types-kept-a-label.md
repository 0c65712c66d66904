# FXB7: A paused rule on mixed types kept a deleted label

- Status: partly fixed: a paused rule whose query gives an error, or two rows with the same labels, still keeps its alerts, as an unknown one does
- Kind: deleted data returned
- Found by: a model's outside test
- Test: `TestErasureTakesJustWhatADeleteCovered/mixed` in test/alerts
- Cost: none

## How it showed

After a rule was paused, an event had a number as text. A deleted user's alert stayed.

## Cause

Erasure refused the same answers as an evaluation does, and tried again for ever.

## Fix

Erasure reads the labels in the rows, whatever the answer warns of. Ending the alerts without any answer was rejected: a computed label is in no field, so any delete would be a false all-clear for it.
