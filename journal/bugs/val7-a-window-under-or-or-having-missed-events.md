# VAL7: A window under `OR` or in `HAVING` still missed late events

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test of this round's fixes
- Test: `TestAWindowHasTheTimesOfEachScanAndCondition` in internal/query
- Cost: such a rule runs twice in each period if that window is under two periods

**How it showed.** Rules with a short window under an `OR`, or in `HAVING max(time) > …`, missed a quarter of the events that were saved 3 s late.

**Cause.** A rule went by its scans' ranges, and by conditions within aggregates. So these ran as if they had only their longest window.

**Fix.** A plan also gives its lower bounds on `time` under `OR`, and on `max(time)` or `min(time)` in `HAVING`.

By the code, a bound in those places still does not count if it is on an expression, as in `now() - max(time) < …`. Nor does one that a composite statement applies after its scans. Those were not run.
