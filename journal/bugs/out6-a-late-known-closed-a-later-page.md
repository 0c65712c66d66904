# OUT6: A late known closed the page for a later outage

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestALateKnownSparesALaterOutage` in internal/alert
- Cost: none
- Upgrade: Each `unknown` gets its own key at PagerDuty only once the upgrade is finalized.
- Format: Tag 221 in `Evaluation`, and a change's state with 128 added, name a stretch of being unknown.

## How it showed

PagerDuty refused a `resolve`, the logs went down, and the retried `resolve` closed the notice's alert.

## Cause

Every `unknown` of a rule had one key, since a notice does not know the time that will be recorded.

## Fix

Each stretch is named by the rule's last recorded answer and change, on which a notice and the record after it agree. The name is recorded, and the end carries it, so what began under the old key ends under it.
