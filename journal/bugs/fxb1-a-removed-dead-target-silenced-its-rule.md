# FXB1: A removed, dead target silenced its rule

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestADeadRemovedTargetKeepsOnlyItsEnds` in internal/alert
- Cost: a target that is listed again before it has taken an end misses the other changes that have left the history or been erased meanwhile
- Format: A rule's stored changes may have gaps before its history, after an end that a removed target awaits.

## How it showed

A webhook was replaced while an alert fired, and then retired. The rule became unknown at three quarters of `alert_state_bytes`.

## Cause

Since [TEA21](tea21-a-removed-target-got-no-end.md) the target awaits that alert's end, and every change after an undelivered one was kept.

## Fix

A target that only awaits ends makes no backlog. Those ends are kept, and the changes around them are dropped. A target that was already behind when it was removed still counts as a dead receiver until those changes are given up, as in d33a325.
