# U5: PagerDuty's resolves were given up after a day

- Status: fixed, from cluster version 4
- Kind: wrong answer
- Found by: a model's reading
- Test: `TestPagerDutysResolvesOutlastTheirChangesTheirRuleAndARestart` in internal/alert
- Cost: 16 bytes of `alert_state_bytes` for each such resolve. A key that never works keeps its target, and a deleted rule, in the log
- Format: tag 209, record kind 71, and a target's flag 32

## How it showed

If PagerDuty could not be reached for 24 hours, an alert that ended meanwhile stayed open there.

## Cause

Every change was given up after a day, so that a dead target could not keep deleted labels for ever.

## Fix

A resolve needs only its key, which is a hash. When its change is given up, the target keeps the key and is tried with it every 15 s.
The exception is a dropped tenant, whose routing keys must be erased: its resolves are tried for 2 h 10 min.
