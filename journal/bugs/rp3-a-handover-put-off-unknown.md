# RP3: A rule that had not yet failed at a handover became unknown late

- Status: fixed
- Kind: wrong answer
- Test: `TestAHandoverDoesNotPutOffUnknown` in internal/alert
- Cost: a rule whose last answer came later than it was due can be called unknown that much early after a handover, by less than a period. Heartbeats also list the rules that are being evaluated.

## How it showed

By reading. A rule with `every: 1h` has an answer at 9:00, changes its evaluator at 9:50, and fails from then on. Its targets heard `unknown` at 11:50 and not at 11:00, and a pending alert's `for` could count that gap.
If its evaluation was hanging at the handover, it was up to two periods late. `GET` was right, since it goes by the last answer that its evaluator has seen or read in the log.

## Cause

The new evaluator counted from the handover for every rule that was not listed as failing (RK2).

## Fix

It counts from when the rule was last due before the handover, which follows from the rule's name and period. A rule that has had no answer since it was last due is listed.
