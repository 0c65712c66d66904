# CI3: A run could clear the warnings of the next run of its kept plan

- Status: fixed
- Kind: wrong answer
- Found by: the race detector, in CI
- Test: `TestRunsThatShareAKeptPlanKeepTheirWarnings` in internal/relational, under `-race`
- Cost: none

## How it showed

A data race between `Kept.take` and `relational.Run` on a query node.

## Cause

`Run` cleared the execution's warnings after the plan had been put back, when another run could have taken it.

## Fix

They are cleared only if the statement is planned again.
