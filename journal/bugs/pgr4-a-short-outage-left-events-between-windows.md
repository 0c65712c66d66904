# PGR4: A short outage left events between two windows

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAGapBetweenWindowsIsEvaluated` in internal/alert
- Cost: a few more queries after a fault or a takeover

**How it showed.** The only query node was down for 16 s. A rule over 22 s that ran every 20 s neither fired for a failed job nor became `unknown`.

**Cause.** A missed evaluation was made up for with the present `now()`.

**Fix.** An evaluation that comes later than the last answer's [reach](../rule-coverage.md#the-reach-of-an-answer) is made as of that reach, without later events, and the next follows at once.
