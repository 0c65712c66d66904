# PAG9: Saving a dashboard dropped keys that the page doesn't know

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures/replacing` in test/browser
- Cost: none

## How it showed

A dashboard's `description` and a panel's `note` were gone after a rename.

## Cause

The document was written from what the page had read of it.

## Fix

What the page knows is laid over the document, its variables, panels and searches as they were read.
