# REC4: A rule reported old values at new positions

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAReportHasNoValuesFromBeforeItsPositions` in internal/alert
- Cost: a paused or unknown rule may show alerts without values

## How it showed

After a takeover with a slow first evaluation, `GET` gave a count of 1 at positions where it was 1,001.

## Cause

The log has each alert's values from its own last change, and the rule's positions from the last change of any. A report paired them.

## Fix

Without an answer of its own, a report leaves out the values that are older than its positions, and says `unknown` unless the rule is paused.
