# NP5: Two alerts reach an Alertmanager as one, so resolving one silences the other

- Status: fixed
- Kind: wrong answer
- Test: `TestAlertsThatAnAlertmanagerWouldMergeStayApart` and `TestResolvingOneAlertLeavesAnotherFiringInAlertmanager` in test/alerts
- Cost: recorded labels may have one more member, which clients don't see.
- Upgrade: A new alert with an empty label, or with only one of two columns such as `"a.b"` and `a_b`, has the further label `shardlog_labels` in an Alertmanager.

## How it showed

A rule grouped by `host` had an alert for `''` and one for NULL. After the second one's events were deleted, the rule was still firing, and the Alertmanager had been told that the only alert it knew had ended.

## The cause

An Alertmanager drops empty labels, and `a.b` is sent as `a_b` unless that very alert has such a label. So different sets of labels map to the same one.

## The fix

An alert that could be taken for another gets the label `shardlog_labels`, which lists its own labels' names. The contract's labels are all still there, so routes and silences match as before, and other alerts are unchanged.
Whether it could depends on the answer's columns, and not on which other alerts fire. That is decided when the alert appears and recorded with it, so it ends under the labels that it began with, even if the rule is replaced.

Alerts from before and after a rule's columns were renamed, and those that fired before the upgrade, can still share labels. So an Alertmanager is not told of an alert's end while another fires that it would take for the same one.
