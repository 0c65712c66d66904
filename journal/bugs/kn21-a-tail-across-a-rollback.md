# KN21: A tail left out events after a rollback

- Status: partly fixed: tails go on rightly, and Slack and PagerDuty are told again of what fires. No fix is possible for what only the lost history knew
- Kind: wrong answer
- Found by: the manual admitted it
- Test: `TestATailSaysThatTheClusterWentBackAndGivesAllThatFollows` in internal/export, and `TestWhatFiresAfterARestoreIsPagedAgain` and `TestWhatFiresAfterAMutedRestoreIsPagedAgain` in test/alerts, where `TestAnAlertOfALostHistoryIsEnded` is expected to fail
- Cost: after a restore or an accepted loss, Slack shows each alert that still fires once more
- Format: from cluster version 3, tags 226 and 227 in `ForgetEnds`, and a rule's flag `Untold`

## How it showed

After a restore or an accepted loss, a tail skipped as many new events as had been lost, often with no warning.

## Cause

Its cursor counts rows, and that count goes back with the log.

## Fix

The cursor's positions already tell the history. Across two histories the tail goes by those alone, and warns.

An alert that had ended only in the lost history fired with nobody paged. Now a rule that has no record in the new history tells Slack and PagerDuty again of what its first answer bears out. An Alertmanager gets repeats anyway. The log notes that debt before the first evaluation, so it outlasts muting and a change of evaluator.

## What is left

A tail that is also behind a trim may count too few `missed`, as its warning says.

Two clusters have the same backup. One then delivers a waiting change and begins an alert, and the other does neither. Their restores are the same, so the first's target gets that change again, and no end for that alert.

Still open: a webhook is not told again of what fires, since its states must alternate. Nor is anyone, if an edit or a delivery is recorded before that note, and no evaluator that had read the rule earlier lives to write it.
