# TEA23: A short cut left a PagerDuty alert open

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAConnectionThatIsGivenUpIsAborted` in internal/alert/notify
- Cost: receivers see idle connections end with a reset

## How it showed

After 30 s of dropped packets PagerDuty got `trigger`, `resolve`, and the first `trigger` again.

## Cause

The kernel went on sending a request whose connection had been closed.

## Fix

Connections to targets have `SO_LINGER` 0, so closing one, or the node's death, discards what is unsent.
