# PAG3: Saving one panel overwrote another of the same title

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures/replacing` in test/browser
- Cost: none

## How it showed

The second of two panels named "Traffic" was edited, and the first replaced.

## Cause

Panels were found by title.

## Fix

A panel's link has a hash of its content. Without that, a title that several have is refused.
