# KN15: PagerDuty alerts stayed open for good

- Status: partly fixed: an alert stays open if a proxy holds its trigger for over 10 minutes past its end, or the node that sent a false notice dies before it can read the log
- Kind: wrong answer
- Found by: the project's manual, and a model's outside test
- Test: `TestATriggerThatWasHeldUpIsResolved`, `TestASenderThatStopsHalfwayCorrectsItsLastWord` and `TestAFalseAlarmIsEndedAndNotRecorded` in internal/alert
- Cost: three more calls for each `resolve`, at most one in 2 s for each key

## How it showed

The manual admitted three ways: a removed target, a false notice and a trigger that is held up. A run under faults found a fourth: after a pause of 4 s, PagerDuty got `trigger`, `resolve` and `trigger`.

## Cause

For the fourth, two nodes sent one backlog, and one's term ended after its trigger. It took that back only if its call had been slow and the other had already noted its deliveries. A test in virtual time shows that order; it was not repeated on real processes.

## Fix

A node answers for its last word to Slack or PagerDuty on each subject until a later reading of the log bears that out, also after its term, and otherwise sends a correction. Each `resolve` is repeated after 20 s, 2 and 10 minutes, and a new evaluator takes that up from the history. The Alertmanager's owed ends could not be used, since they keep only an alert's latest stretch. See also [TEA21](tea21-a-removed-target-got-no-end.md) and [TEA22](tea22-a-false-unknown-after-a-cut.md).
