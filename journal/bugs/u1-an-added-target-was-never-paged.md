# U1: A target that was added to a firing rule was never paged

- Status: fixed, from cluster version 4
- Kind: wrong answer
- Found by: a model's reading, and then a run
- Test: `TestATargetThatIsAddedWhileAnAlertFiresGetsIt` in test/alerts, and those in internal/alert/untold_test.go
- Cost: the history has each such alert's firing once more, and the other targets' `seq` skips it
- Format: tag 206, and the marks in [the design](../targets-that-may-not-know.md)

## How it showed

A PagerDuty key was replaced while an alert fired. The new key got only the resolve.

## Cause

Targets got only changes, and a new one started with the next.

## Fix

Adding a target marks what holds as untold to it. The next answer records those firings again, for that target alone.
