# TEA19: A dead receiver silenced other rules

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestADeadReceiversEndsLeaveRoomForOtherRules` in internal/alert
- Cost: none
- Format: Tag 223 in `Evaluation` asks for that count.

## How it showed

One rule's undelivered ends passed `alert_state_bytes`, and another rule became unknown instead of firing.

## Cause

Ends are always let in, so backlogs can pass their three quarters.

## Fix

For a rule without a backlog, those with one count as at most three quarters of the limit.
