# TEA9: A deleted label stayed if another dataset had it

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestErasureTakesJustWhatADeleteCovered` in test/alerts
- Cost: none

## How it showed

A user was deleted from one dataset and remained in another. Rules that read only the first kept her name.

## Cause

A tenant's rules shared what their searches had found, by the text alone.

## Fix

What a search learns is kept by dataset and field.
