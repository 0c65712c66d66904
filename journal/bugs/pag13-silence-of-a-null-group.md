# PAG13: Silencing an alert whose group is NULL silenced the whole rule

- Status: fixed
- Kind: missed alert
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures/quiet` in test/browser
- Cost: none

## How it showed

Another team's later alert was silenced too.

## Cause

Such an alert lacks the label, so the silence had only `alertname`.

## Fix

It matches each missing key as empty. The dialog says when it covers the whole rule.
