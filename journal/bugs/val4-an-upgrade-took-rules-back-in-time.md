# VAL4: An upgrade took rules in PromQL 15 s back in time

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test of this round's fixes
- Test: `TestAnUpgradeTakesNoRuleBackInTime` in internal/alert
- Cost: before `finalize`, a rule that moves within 15 s of a change has a smaller offset for the rest of those seconds, as it had on fe104f07

**How it showed.** While the query nodes were upgraded, changes of the last 15 s were undone and sent again.

**Cause.** The fix for [USR1](usr1-ordinary-lag-kept-a-rule-from-firing.md) added a default offset, whatever time the last change had been for.

**Fix.** Below cluster version 5, the default offset goes no further back than the last answer that another evaluator recorded. To hold the rule for those 15 s would have made it `unknown`. To begin the offset at `finalize` would only have moved the step back.

By the code, a `PUT` that raises `query_offset` still takes its rule back by the difference. That was not run.
