# USR3: `alert test` stopped at one past error

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAReplayIsUnknownWhereTheRuleWouldHaveBeen` in internal/alert
- Cost: none

**How it showed.** A join had two matches for five minutes of the last day. The command failed, and tested no later rule.

**Cause.** A replay ended at any error, and the command at the first rule that failed.

**Fix.** A 400 or a 422 counts as a missing answer, and makes the replay `unknown` when it would the rule. A rule that has no answer at all fails, after the others have been tested.
