# PAG16: A derived field's column was blank in Live tail

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures/cut` in test/browser
- Cost: none

## How it showed

Its cells looked as if the events had no value.

## Cause

A tail gives events as they are stored.

## Fix

The list says so, and names the columns.
