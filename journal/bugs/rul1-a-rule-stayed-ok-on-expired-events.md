# RUL1: A rule over 30 days stayed ok on 14 days of events

- Status: fixed
- Kind: wrong answer
- Found by: a model's trial as a user
- Test: `TestNoRuleMisleadsInSilence/retention` in test/alerts, and `TestAWindowAsLongAsTheRetentionIsAskedAgainIfItsStartJustExpired` in internal/alert
- Upgrade: a rule whose window is longer than its dataset's retention becomes `unknown`, and its `PUT` is 400

## How it showed

The rule counted 341 errors of 642, and its threshold was 500.

## Cause

An answer did not say how far back its statement asked.

## Fix

An answer has each dataset's window. A rule is refused if that is longer than the retention, and is unknown while it reaches expired events.
A window that is just as long as the retention can lose its first events between its `now()` and its scan, so that answer is asked for again.
