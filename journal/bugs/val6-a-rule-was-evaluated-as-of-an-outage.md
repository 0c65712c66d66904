# VAL6: After a hold, a rule was evaluated as of the outage

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test of this round's fixes
- Test: `TestNoRuleIsEvaluatedAsOfAnOutage` in internal/alert
- Cost: one more query after a short outage. A rule whose window ends well before `now()` may say `unknown` then

**How it showed.** The only ingest node was down for 12 s, and the sender lost nothing. Rules on too little traffic then fired, as of a time within the outage.

**Cause.** The hold was checked for the present, and the evaluation was then moved back to fill the gap. That left out the backlog, which was dated at its arrival.

**Fix.** A gap in SQL is evaluated as of the outage's start in that case. That window is whole by then, so its [reach](../rule-coverage.md#the-reach-of-an-answer) passes a hold that is no longer than the window. If it does not, the rule says `unknown`. To say that each time would have paged someone for outages of a few seconds.
