# SN4: A pause at the end of an evaluation counted towards an alert's `for`

- Status: fixed
- Kind: wrong answer
- Test: `TestAPauseAtTheEndOfAnEvaluationIsAGap` in internal/alert
- Cost: A rule's two periods count from before its answer is recorded, so a slow log can make it unknown that much sooner

**How it showed.** In a model's review of [RP3](rp3-a-handover-put-off-unknown.md)'s fix, and then in a test. The only evaluator recorded that an alert was pending, and was paused for an hour before it had finished that evaluation.
The rule was never called `unknown`, and the alert, with `for: 5m`, fired at the next answer, which was its second.

**Cause.** An evaluation checks for a gap once its answer is in, but the next gap was counted from when it ended. A pause between the two fell into neither.

**Fix.** The next gap counts from that check.
