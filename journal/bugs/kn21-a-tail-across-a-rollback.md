# KN21: A tail left out events after a rollback

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): nothing knows what only the lost history sent. The fix takes cluster version 4
- Kind: wrong answer
- Found by: the manual admitted it
- Test: `TestATailSaysThatTheClusterWentBackAndGivesAllThatFollows` in internal/export, `TestWhatFiresAfterARestoreIsPagedAgain` and `TestWhatFiresAfterAMutedRestoreIsPagedAgain` in test/alerts, and `TestARollbackLeavesWhatFiresUntold` in internal/shard
- Cost: after a restore or an accepted loss, every target gets each alert that still fires once more
- Format: tag 207 and the marks in [the design](../targets-that-may-not-know.md). At version 3, tags 226 and 227 in `ForgetEnds`, and a rule's flag `Untold`

## How it showed

After a restore or an accepted loss, a tail skipped as many new events as had been lost, often with no warning.

## Cause

Its cursor counts rows, and that count goes back with the log.

## Fix

The cursor's positions already tell the history. Across two histories the tail goes by those alone, and warns.

An alert that had ended only in the lost history fired with nobody paged. Now the first record that moves a rule's version in a new history marks what holds as untold, and the next answer records those firings again, for every target. At version 3 only Slack and PagerDuty are told, and an edit or a delivery can hide the rollback.

## The limits

A tail that is also behind a trim may count too few `missed`, as its warning says.

Two clusters have the same backup. One then delivers a waiting change and begins an alert, and the other does neither. Their restores are the same, so the first's target gets that change again, and no end for that alert.
