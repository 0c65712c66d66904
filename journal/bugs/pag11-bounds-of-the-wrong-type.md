# PAG11: Some comparisons in the search box matched nothing

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures/bounds` in test/browser
- Cost: none

## How it showed

`duration_ms>.5`, `version>=2.4` and `status>="500"` found no events.

## Cause

The bound's type was that of its text as JSON.

## Fix

It takes the field's type. Always quoting it was the other way, but then a stray `n/a` would be above 0.5.
