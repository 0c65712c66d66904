# PAG12: A trace opened from a span had no logs in the demo

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures/logs` in test/browser
- Cost: none

## How it showed

It looked for them in `logs`, which does not exist.

## Cause

That name was the only default.

## Fix

Without that dataset, the first other one that has `trace_id` is taken.
