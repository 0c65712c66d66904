# NP5: Two alerts reach an Alertmanager as one, so resolving one silences the other

- Status: open
- Kind: wrong answer
- Test: `TestResolvingOneAlertLeavesAnotherFiringInAlertmanager` in test/alerts
- Cost: none
- Known issue: Two alerts of a rule that differ only by an empty label against a NULL one, or by label names such as `"a.b"` and `a_b`, are one alert to an Alertmanager. When one resolves, the other is resolved there too, until it is next sent, within 20 s. Group by `coalesce(host, '')`, and give columns plain names.

## How it showed

A rule grouped by `host` had an alert for `''` and one for NULL. After the second one's events were deleted, the rule was still firing, and the Alertmanager had been told that the only alert it knew had ended.

## The cause

Seen only from outside. An Alertmanager drops empty labels, and `a.b` is sent as `a_b` unless that very alert has such a label. So different sets of labels map to the same one.

## What was tried

No fix yet. The mapping could be made one to one, or such a pair could make the rule `unknown`, as two rows with the same labels do.
