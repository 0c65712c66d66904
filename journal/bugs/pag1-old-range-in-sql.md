# PAG1: An edited statement ran over an old range

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures/moving` in test/browser
- Cost: none

## How it showed

Five minutes after the screen was opened, "Last 15m" lacked the last five, and was marked complete as of now.

## Cause

The range moved only with a refresh.

## Fix

`useClock` takes the question, and moves a range that ends now whenever that changes.
