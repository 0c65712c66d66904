# PAG10: Back threw away an edit of a rule

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures/quiet` in test/browser
- Cost: none

## How it showed

Rewritten SQL was lost without a question.

## Cause

The form had no guard.

## Fix

It uses `useUnsaved`, as the editor does.
