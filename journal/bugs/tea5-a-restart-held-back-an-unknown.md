# TEA5: A restart held back an unknown after its silence

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestANewEvaluatorSendsASilencedUnknownWhenItsSilenceEnds` in internal/alert
- Cost: none

## How it showed

A rule became unknown in a silence, its evaluators restarted, and the silence ended. Its target heard nothing for two periods.

## Cause

A new runner set its timer for the silence, and then set it again for two periods.

## Fix

It keeps the first.
