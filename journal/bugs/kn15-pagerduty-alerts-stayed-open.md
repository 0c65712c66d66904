# KN15: PagerDuty alerts stayed open for good

- Status: fixed; the rest is a limit. **Since then,** the notice's case counts as [an open bug](../open-bugs.md#limits-that-became-bugs-again)
- Kind: wrong answer
- Found by: the project's manual, and a model's outside test
- Test: `TestATriggerThatWasHeldUpIsResolved`, `TestASenderThatStopsHalfwayCorrectsItsLastWord` and `TestAFalseAlarmIsEndedAndNotRecorded` in internal/alert, with `TestAFalseAlarmIsEndedAfterItsNodeRestarts` and `TestANoticeIsNotedBeforeItIsSent`. Those in internal/alert/lostnotices_test.go cover a lost node, and so one that has lost its file. `TestAFalseNoticeIsResolvedThoughItsNodeWasApartFirst` there covers one that was apart first
- Cost: three more calls for each `resolve`, at most one in 2 s for each key. A notice waits up to 0.5 s for the disk
- Format: A query node's `alert-notices.json`, at any cluster version. Earlier releases ignore it. It has targets' secrets. From version 4, tag 207 and record kind 72.

## How it showed

The manual admitted three ways: a removed target, a false notice and a trigger that is held up. A run under faults found a fourth: after a pause of 4 s, PagerDuty got `trigger`, `resolve` and `trigger`.

## Cause

For the fourth, two nodes sent one backlog, and one's term ended after its trigger. It took that back only if its call had been slow and the other had already noted its deliveries. A test in virtual time shows that order; it was not repeated on real processes.

## Fix

A node answers for its last word to Slack or PagerDuty on each subject until a later reading of the log bears that out, also after its term, and otherwise sends a correction. Each `resolve` is repeated after 20 s, 2 and 10 minutes, and a new evaluator takes that up from the history. The Alertmanager's owed ends could not be used, since they keep only an alert's latest stretch. See also [TEA21](tea21-a-removed-target-got-no-end.md) and [TEA22](tea22-a-false-unknown-after-a-cut.md).

A node also keeps the notices that it has yet to end in a file, and takes them up after a restart.

It writes that file before the call, and waits half a second for the disk at most.

The file does not help if its node is lost, or its disk is stuck. That had been called impossible, since the others see the same silence whether or not it gave a notice. But one resolve is right in both histories. So when a node that reads a rule falls silent, the evaluator has the log skip the name of the rule's next outage, and resolves that name and the one before. It repeats that hourly, and once more when the node returns or is removed. [The design](../targets-that-may-not-know.md#notices-of-a-lost-node) has the options.

The first form of this skipped a name once for each silence. A node that no peer hears, but that still reads the log, sees the next name, and a page under that was never resolved. So each round now skips again, and resolves the keys of the last 24 rounds too.

## The limits

Take a run in which every call was answered and the last repeat has gone. In a second, a proxy then delivers the trigger once more. No node sees a difference, so only repeats without end would do.

A webhook and Slack get no end for a lost node's false notice. In one run a node is lost, and in another it is first cut off and gives a notice. An end would be news in the second, and in the first it would announce a recovery from nothing, after every loss of a node.
