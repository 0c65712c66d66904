# TEA24: alert test showed a firing that the rule would not have had

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAReplayCountsNoTimeThatItHasNotLookedAt` in internal/alert
- Cost: a test may make more evaluations than `--evaluations`

## How it showed

A row was there for 20 s of each minute, and the test fired it with `for: 45s`.

## Cause

The time between two samples counted towards `for`.

## Fix

While a pending alert could fire, the test evaluates at the rule's own period, and when `for` ends.
