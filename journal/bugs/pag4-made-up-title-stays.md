# PAG4: A changed panel kept its made-up title

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures/replacing` in test/browser
- Cost: none

## How it showed

p50 was drawn under "p99 of duration_ms".

## Cause

The title was compared with the one made up for the new search.

## Fix

The panel's link says whether its title was made up.
