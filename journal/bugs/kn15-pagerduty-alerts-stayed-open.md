# KN15: PagerDuty alerts stayed open for good

- Status: partly fixed. No fix is possible for a trigger that is held past all repeats, or a false notice whose sender is lost for good. One whose sender dies while its disk is stuck or full is open
- Kind: wrong answer
- Found by: the project's manual, and a model's outside test
- Test: `TestATriggerThatWasHeldUpIsResolved`, `TestASenderThatStopsHalfwayCorrectsItsLastWord` and `TestAFalseAlarmIsEndedAndNotRecorded` in internal/alert, with `TestAFalseAlarmIsEndedAfterItsNodeRestarts` and `TestANoticeIsNotedBeforeItIsSent`. `TestATriggerThatOutlastsAllRepeatsIsResolved` and `TestANoticeIsNotedBeforeItIsSentThoughTheDiskIsStuck` are expected to fail
- Cost: three more calls for each `resolve`, at most one in 2 s for each key. A notice waits up to 0.5 s for the disk
- Format: A query node's `alert-notices.json`, at any cluster version. Earlier releases ignore it. It has targets' secrets.

## How it showed

The manual admitted three ways: a removed target, a false notice and a trigger that is held up. A run under faults found a fourth: after a pause of 4 s, PagerDuty got `trigger`, `resolve` and `trigger`.

## Cause

For the fourth, two nodes sent one backlog, and one's term ended after its trigger. It took that back only if its call had been slow and the other had already noted its deliveries. A test in virtual time shows that order; it was not repeated on real processes.

## Fix

A node answers for its last word to Slack or PagerDuty on each subject until a later reading of the log bears that out, also after its term, and otherwise sends a correction. Each `resolve` is repeated after 20 s, 2 and 10 minutes, and a new evaluator takes that up from the history. The Alertmanager's owed ends could not be used, since they keep only an alert's latest stretch. See also [TEA21](tea21-a-removed-target-got-no-end.md) and [TEA22](tea22-a-false-unknown-after-a-cut.md).

A node also keeps the notices that it has yet to end in a file, and takes them up after a restart.

## What is left, and why

Take a run in which every call was answered and the last repeat has gone. In a second, a proxy then delivers the trigger once more. No node sees a difference, so only repeats without end would do.

Likewise, a query node is lost for good in one run, and in another it is first cut off and gives a notice. The others see the same silence.

A node writes its file before the call, so after a crash between the two a target gets an end that had no beginning. It waits only half a second for that, since a stuck disk must not keep a true notice back.
