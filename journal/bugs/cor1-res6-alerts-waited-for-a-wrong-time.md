# COR1, RES6: Alerts waited for a time that a wrong clock had given

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAlertsGoOnOnceAClockHasBeenSetRight` and `TestRulesAreNotHeldForAnOutageThatAWrongClockHasDated` in internal/alert
- Cost: none

**How it showed.** After a clock that was ahead had been set right (COR1), or after a rewind (RES6), a pending alert did not fire, and one within `keep_firing_for` did not resolve.

**Cause.** Both counted from a stored start, which lay in the future.

**Fix.** A start that is later than an answer's `now()` becomes that. This needs nothing of a rewind. The evaluators' coverage, and the outages that USR2's fix notes, are dropped likewise if they lie in the future.
