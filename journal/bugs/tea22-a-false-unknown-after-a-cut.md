# TEA22: A returning evaluator recorded a false unknown

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAFalseAlarmIsEndedAndNotRecorded` in internal/alert
- Cost: if half of a shard's query nodes are dead when its log returns, its rules resume up to 10 s later
- Upgrade: A webhook may now get `known` with `"seq": 0` and `"reason": "notice_ended"`, which ends a notice that was a false alarm.

## How it showed

Another node evaluated throughout a cut. When it healed, `unknown` and `known` were recorded, and `for` began again.

## Cause

A notice that had been sent was always recorded, so that a `known` would follow. And after a cut that refused connections, the node did not wait to hear from its peers.

## Fix

It waits for them whatever the cut was like, and records no gap that they covered. Whoever sent a notice watches the log, and ends the notice itself if that has not borne it out after 15 s. It then reads the log again, and says `unknown` once more if that has come true meanwhile, which was [the objection](../notices.md) to such an end.
