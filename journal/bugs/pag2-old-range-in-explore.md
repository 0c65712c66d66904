# PAG2: With Live off, a new search counted an old range

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures/moving` in test/browser
- Cost: none

## How it showed

A search a quarter of an hour after an incident counted its events as "Last 5m".

## Cause

As in [PAG1](pag1-old-range-in-sql.md).

## Fix

The same, also for a dashboard's variables.
