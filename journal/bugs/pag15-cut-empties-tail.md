# PAG15: A short network cut emptied Live tail, and skipped events

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures/cut` in test/browser
- Cost: none

## How it showed

After 12 s offline the list began anew, without a word.

## Cause

The search's fields are checked every 10 s, and a failed check took the tail off the screen.

## Fix

A search that has passed stays so through a failed check.
