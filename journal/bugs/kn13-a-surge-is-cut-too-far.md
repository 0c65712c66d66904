# KN13: In an incident, a surge is cut to twice its usual rate

- Status: open, no time
- Kind: broken promise
- Found by: [runs of incidents](../admission.md)
- Test: `TestASurgeIsNotCutFarBelowWhatFitsWhenRulesRecoverSlowly` in internal/ingest is expected to fail
- Cost: none

**Cause.** The rate is cut for each second in which rules are late, and they stay late for seconds after it fits. In the test's model, 74,000 events a second are then saved where 400,000 fit.

**What was tried.** Only that model. The lead is to cut no further while the delay is falling. That trades rules' delay for events, so it needs runs of whole incidents.
