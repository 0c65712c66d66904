# RES7: `finalize` stopped a rule that had braces in a label

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAStoredLabelThatAPutWouldRefuseStopsNoAlert` in internal/alert
- Cost: none

**How it showed.** c1638c7 had stored the label `{{ env }}` as text. From version 4 on, the rule was `unknown` for good.

**Cause.** Any stored label that parsed was taken for a template.

**Fix.** A stored label that a `PUT` would refuse stays text.
