# ALR7: a delete during a long search for labels never reached a paused rule's alerts

- Status: fixed
- Kind: leak
- Found by: a model's outside test, from reading the code
- Test: `TestADeleteDuringASearchReachesAPausedRulesAlerts` in internal/alert
- Cost: a node that takes over a paused rule searches for its older alerts' labels again

## How it showed

An alert kept a label whose events were deleted after the search had found them, and over a minute before it ended.

## Cause

The erasure records an answer that ends some alerts. The next erasure took that for an evaluation after its delete, which would have vouched for all the others.

## Fix

A paused rule's alerts count as seen only when they began.
