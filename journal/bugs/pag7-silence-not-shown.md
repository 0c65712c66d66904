# PAG7: A firing alert looked the same once it was silenced

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures/quiet` in test/browser
- Cost: none

## How it showed

Its row, its rule and the list all said "firing".

## Cause

The API's `silenced` is about the alert's own change, and not about later silences.

## Fix

The page matches the silences that it has loaded.
