# PAG5: Deleting a dashboard took a colleague's panels that it never showed

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures/deleting` in test/browser
- Cost: none

## How it showed

A panel that was added after the dashboard was opened went with it, unasked.

## Cause

Only saving looked at the revision.

## Fix

Deleting reads it again after the first question, and asks once more if it differs. A change between that read and the `DELETE` still goes unseen, since the API has no conditional delete.
