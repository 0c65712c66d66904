# NP5: Two alerts reach an Alertmanager as one, so resolving one silences the other

- Status: fixed
- Kind: wrong answer
- Test: `TestResolvingOneAlertLeavesAnotherFiringInAlertmanager` in test/alerts
- Cost: none

## How it showed

A rule grouped by `host` had an alert for `''` and one for NULL. After the second one's events were deleted, the rule was still firing, and the Alertmanager had been told that the only alert it knew had ended.

## The cause

An Alertmanager drops empty labels, and `a.b` is sent as `a_b` unless that very alert has such a label. So different sets of labels map to the same one.

## The fix

An Alertmanager is not told of an alert's end while another alert of the rule fires that it would take for the same one. So the one alert that it knows fires for as long as any of them does.
A mapping that is one to one would change the labels that the contract gives, and that routes and silences match. Making the rule `unknown` would hold back its other alerts.
