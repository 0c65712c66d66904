# PAG8: The page of a ratio rule drew another figure

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures/quiet` in test/browser
- Cost: none

## How it showed

The chart was a count, by the first key alone.

## Cause

It drew the search that Investigate opens.

## Fix

It draws the ratio, if the SQL has the page's own form of one, and splits by all keys.
